# One batch of commits for each segment

**Problem.** With `--archive-commits sync`, a host of `peak-short.yaml` took 965 to 1,017 µs of CPU time per commit, against 805 with `async`. And the
[limit of 50 segments a second](acknowledged-means-archived.md#bounding-the-segments) had raised the median write of a large host from 8 to 18 ms.

In a profile of `peak-quarter.yaml`, the Raft log's two fsyncs and writes were 22% of a host, and the archive 18%. Nearly every commit of a small host had a batch of its own,
and then waited 10 ms on average for a segment that it shared with others. On an ext4 without a journal a batch is 6 operations of the disk in sequence, and a segment 8.
[The measurements](../measurements/archived-commits-at-peak.md) have the full-size runs.

## Design

1. **A sole voter holds commits while its uploader is busy,** in the queue of proposals. When the next segment may start, the uploader has them appended and applied as one batch, and uploads that.
   The first commit of an idle host does not wait. The hold also ends after 40 ms, at 256 KiB, at any other proposal, and when another request depends on a held commit.
   So the order of the log, the fsyncs before publication and the segments' format are unchanged, and a takedown waits for no upload.
2. **A log that grows by more than 50 times 32 KiB a second may have one segment for each 32 KiB,** up to 250 a second. A segment already counts as 32 KiB toward the next snapshot,
   so the requests of a restore stay in proportion to its data.
3. **A slow batch lengthens the interval:** 5 ms make 40 segments a second of 50, and the least is half. On a shared machine, that time measures the load of the disk and the processors.
4. **A directory archive stages its files in one of 256 subdirectories,** and its fsyncs release the goroutine's processor.

**Costs.** A held commit reaches the relays later, by half an interval on average; its acknowledgement does not. A host above 8 MB/s can have five times as many objects as before.
A group of several voters holds nothing, because its batch can take longer than an upload.

## Each change

`peak-quarter.yaml` on 12 cores of a busy machine, whose disk other work shared. So the tails are noise, and differences of CPU time under 10% are not resolved.

| | Host, µs per commit | Write p50, ms | Freshness p50, ms | Freshness p99, ms |
|---|---|---|---|---|
| f04093a9 | 1,379 (profiled), 1,091, 1,031 | 14.4, 18.0, 14.5 | 17.9, 19.8, 17.8 | 32, 568, 32 |
| 1 and 2 | 935 (profiled), 896 | 12.5, 12.5 | 15.8, 15.3 | 37, 50 |
| And 4 | 922, 960 | 12.1, 12.5 | 15.6, 15.5 | 29, 68 |

So 4 shows no gain with ten hosts; its evidence is the loop below. 3 acts only at full size, where it was measured together with other changes.

The same with the writes of `active-readers.yaml`: four hosts, two relays and 8,000 commits/s. Two alternating rounds; a third did not get its turn on the machine.

| | Host, µs per commit | Write p50, p99, ms | Freshness p50, p99, ms |
|---|---|---|---|
| 2ed7ce04 with `sync` | 560, 542 | 8.6, 21; 6.6, 14 | 12.5, 28; 8.5, 17 |
| f04093a9, at exactly 200 segments a second | 479, 453 | 19.8, 44; 16.3, 29 | 20.2, 42; 18.6, 29 |
| All four, and the cheaper requests of 1c5fecdf | 432, 440 | 11.9, 31; 7.3, 17 | 16.8, 37; 9.8, 23 |

That confirms the limit as the cause of the regression, and removes 70 to 90% of it for writes.

## Writing a segment to a directory

A loop in C: 40 processes, 2,900 files of 4 KB a second in all, two rounds.

| | CPU, µs | p50, ms | Result |
|---|---|---|---|
| One staging directory, link and unlink | 437, 443 | 2.1, 2.0 | Before |
| One for each process | 354, 371 | 1.6, 1.7 | Chosen |
| Staged beside the segment, and renamed | 374, 369 | 1.7, 1.8 | No better, and abandoned files would hide among millions |
| The next file created before the directory's fsync | 295, 306 | 1.5, 1.3 | Not built: 2% of a host, and only without a journal |
| Files created and unlinked 16 at a time | 304, 291 | 1.5, 1.6 | Rejected: a crash leaves links to segments, which retention must erase |
| Appending to one file | 147, 132 | 0.5, 0.6 | Not built: see below |

## Rejected on paper

| Option | Why |
|---|---|
| Appending segments to one file | The largest remaining gain for a directory. But earlier releases would miss the end of the log during an upgrade, and the fence, which is the creation of a name, would need a lock that NFS honors. |
| No fsync of the mark for an archived commit | 4% of a host. A commit is readable before it is archived, so damage to it could go [unreported](one-fsync-with-two-copies.md#decision). |
| Uploading beside the local fsync | A plain crash could leave the archive ahead of the disk, which needs a restore. |
| The interval from the last segment's size | It oscillates once a log fills a segment within an interval. |
| A smaller burst | It would help only in a benchmark's first minute. |

**Wrong guess.** I expected the saturated disk to set the tail of freshness at peak. A fifth fewer writes improved the medians, but the disk stalls as before.
