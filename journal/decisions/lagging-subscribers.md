# Subscribers that are behind

**Problem.** Each held a block of the log and a write buffer while its write blocked: about 800 KiB, or twice its largest frame. 2,000 of them exceeded any budget.

| Option | Result |
|---|---|
| Wait for the memory budget | Rejected. Slow subscribers can hold it for minutes, and a relay would then wait for a host's large frame. |
| Small batches for everyone | Rejected. It costs a live stream many times the system calls, and does nothing about a frame of 5 MB. |
| Write without blocking, and encode the remainder again | Rejected. Announcements depend on the time, and not every connection has a descriptor. |
| Use the budget if it has room. Otherwise write 8 KiB at a time, and a large frame as WebSocket fragments that are read from the log again. | Chosen |

The record is verified once, by one of at most eight readers, and each fragment is checked against retention after it was read.
With 2,000 subscribers that read 16 KiB/s, a relay grew by 253 MiB, of an allowed 448.
