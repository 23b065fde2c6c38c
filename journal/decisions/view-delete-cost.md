# What a delete costs a view

## Problem

A random delete cost a view 27 µs in a small store and 43 in a large one, all later work included. The scheduler also charged 25 µs for the part after
verification, so a congested view of 8 processors was guaranteed only about 20,000 deletes/s.

## Changes

- The index `posts`, of which only the count is read, has no rows.
- The searches of 32 keys in a write-back table are interleaved, so their cache misses overlap, and an insertion starts from the previous one.
- A commit's replaced records are read 32 at a time into reused memory, and then parsed.
- The scheduler charges a delete 10 µs for its later work.
