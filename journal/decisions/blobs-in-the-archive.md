# Blobs as objects in the archive

**Problem.** A blob was a run of chunk rows, so it passed through the Raft log into every member's store, every snapshot and every backup.
350 MB of uploads left 576 MB in each of three data directories. A restore lost the blobs since the backup, and nothing bounded one account's storage.

**Decision.** The leader streams an upload into one object, and then proposes only its metadata. `docs/blobs.md` has the behavior.

## The name of an object

| Option | Result |
|---|---|
| A keyed hash of the DID and the CID | Rejected. The CID is known only after the last byte, so the upload would need a local copy or a rename, which S3 lacks. The name is also reused: a collection that has decided to delete it races with a new upload of the same content. |
| A prefix for each account | Rejected. Erasure would be one listing, but the store would show which blobs belong together, and their public sizes then identify the account. |
| 128 random bits, written once | Chosen. No name is ever referred to twice, so there is no race to close. A repeated upload costs a second object for a day, and in return repairs a lost or damaged one. |

## When an object may be deleted

The present state is not the only reader: `restore --at` can return to any state within the archive's retention. Deleting an object with its
metadata would break those. Comparing a listing with the present state would delete the uploads in progress, and a former group would delete its successor's.

Each object therefore has a row: referenced, or unreferenced since a time. The second value is final, and the command of an upload requires that
there is no row yet. An object is deleted once that time is older than the retention and the row is archived. A former group cannot archive a row, so it
deletes nothing of its successor's. A daily listing gives a row to each object that has none.

The listing does not remove metadata whose object is missing. A wrong mount looks the same, and the real objects would then be collected.

## The quota

Summing an account's rows at each upload is quadratic in a move of 50,000 blobs. A counter that members of the previous release do not maintain
would be wrong after a rolling upgrade. The counter is thus written only in the new format, is either exact or absent, and a collection deletes it.

## Measured

Medians in ms, one client on loopback, on a shared 32-core machine with a load average of 28 to 60, so differences below a third mean little.
One run each, before uploads waited for the archive of the log. "Cold" is the first download.

| Host | Upload: 10 KB | 1 MB | 100 MB | Cold: 10 KB | 1 MB | 100 MB | Second download of 1 MB | 1 KB of 100 MB | Peak resident MB | Data directory, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 68e91c97 | 1.5 | 12 | 380 | 0.11 | 0.6 | 77 | 0.6 | 32, as the whole blob | 539 | 576 |
| Database | 1.3 | 9 | 433 | 0.26 | 1.0 | 81 | 1.0 | 0.6 | 518 | 608 |
| `file://` | 2.3 | 8 | 367 | 0.47 | 3.5 | 124 | 0.7 | 0.9 | 198 | 34 |
| SeaweedFS | 4.7 | 31 | 1,443 | 1.9 | 6.9 | 174 | 0.9 | 12 | | 34 |
| 68e91c97, three members, through a follower | 2.6 | 12 | 656 | 0.72 | 1.1 | 111 | 1.1 | 38 | 537 | 576 |
| `file://`, the same | 3.6 | 12 | 454 | 0.81 | 4.2 | 157 | 1.1 | 1.4 | 200 | 34 |

32 MiB of each new data directory are the [reserve](full-disks.md). A large download is slower than before, because it is decrypted.

With the log archived too, 5 GB (1,000 blobs of 1 MB and 16 of 250 MB) sent through a follower to `file://` left 34 MB in each of three data directories,
and no member exceeded 141 MB of memory. An upload of 10 KB then took 5.7 ms. `mumble account backup` and `migrate` moved a blob of 300 MB in under 70 MB of memory.

| Change, by itself | Before | After |
|---|---|---|
| A cache of small blobs: 1 MB from SeaweedFS; from a directory | 6.9; 3.5 | 0.9; 0.7 |
| S3: read a part while another is sent, 100 MB | 1,579 | 694. With a third buffer 550, for 8 MiB more per upload; not kept. |
| A standalone member no longer copies a large body to its disk for a retry, 100 MB, three alternating runs | 408, 441, 382 | 329, 321, 290 |

**A wrong guess.** 32 concurrent uploads of 20 MB to S3 took 1.0 to 1.3 GB, which I put down to a buffer that doubled. Exact buffers changed nothing
(1.4 GB): two parts are as large as one doubled one, and the collector's headroom doubles both. A pool that aborts stalled transfers bounds the total instead.

**Not done.** A member of a group still copies the body to a temporary file, so that an upload survives an election. It could write the object
itself and forward only the metadata, which would need a second, internal upload method.
