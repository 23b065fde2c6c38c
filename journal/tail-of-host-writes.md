# What a host adds to the tail of freshness

## Method

A write's time is about half of freshness, at the median and at p99. To see the host's own part, one host had the rate of the largest in `peak.yaml`:
1,950 commits/s, 20,000 accounts, two processors as the launcher gives it there, and its data and archive in memory, so that no other user of the disk showed.
The write p99 of each second was compared with the collector's trace, the store's files and the archive's log.

| Seconds with | Write p50, ms | Write p99, ms |
|---|---|---|
| A snapshot for the archive (286 MB in 3.7 s) | 4 to 6 | 32 to 90 |
| A garbage collection (every 4 s, marking for 40 to 120 ms) | 2 to 4 | 12 to 106 |
| A flush of the memtable | 2 | 8 to 14 |
| None of these | 1.8 | 6 to 14; the generator's own lag was 2 to 5 |
| The whole minute | 2.0 | 22 |

The first two each last over 1% of the time, so either sets the p99 by itself. I had suspected the flushes, which add nothing visible.
