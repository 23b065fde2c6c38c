# How often a node reads the directory

## Problem

A relay and then a view each started a read of the directory at most every 10 ms. A read took under 1 ms, so those two timers were 12 ms of a median freshness of 26.
They also formed the batches of both nodes: signatures are verified eight at a time, and each batch has an fsync. A fixed 2 ms had been measured to cost 70% more CPU in a relay at
1,000 commits/s, which a full machine does not have.
