# A commit waits for one identity barrier

## Problem

A commit waited for the relay's barrier and fsync, and then for the view's. A view does not trust its relays, so the first pair protects only other subscribers.
Between sites it took 90 of 371 ms.
