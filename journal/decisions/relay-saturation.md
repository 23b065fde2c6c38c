# A relay used half of eight processors

## Problem

`test/relaycost` with 100,000 accounts and 400,000 commits of 4,792 bytes gave 56,000 to 66,000 commits/s on eight processors, of which 4.5 were busy. It also failed its own check in most runs.

## The check

The relay was wrong. It compares a host's complete listing with its stored accounts in a scan that can run seconds later, and asked the host about every account that the stream had supplied in between.
The benchmark's first listing is empty, so that was up to 83,000 accounts. I first suspected the mock host, and the rules for late commits. A log of each check's origin showed that no listed head differed.
Accounts that are first stored after a listing are now exempt from its scan.

## Changes

One run each, on a shared Xeon VM, with the data on tmpfs. V, the time of one signature check by the library, shows how busy the physical cores were.

| Change | CPUs | Commits/s, before and after | µs per commit | V, µs |
|---|---|---|---|---|
| Heads stay in memory, and are written sorted every 10 s | 8 for the relay | 56,400; 62,500 | 79.6; 71.1 | 52; 50 |
| Up to four times larger batches under the engine's mutex | 8, with the hosts | 71,300; 103,600 | 63.1; 59.0 | 38; 36 |
| The result, twice more | 8 for the relay | 76,700 and 87,600 | 74.0 and 70.0 | 58 and 57 |

The last two rows exclude 0.3 s in which the relay reconnects. **The target of 100,000 was reached in one run of three,** and not tried on a disk, which would have to take 520 MB/s.

**Heads.** The log already has each batch's update, so the store needs it only before retention removes that event. A scan of the store flushes first. Each account has only four commits here,
and the gain will be smaller with millions of accounts, where only the sorting helps.

**The mutex.** The CPU profile showed it held for half of the time, which looked like room to spare. An execution trace showed 21 s of waiting in 3 s: it changed hands 4,400 times a second, and was
unused until each next holder had been scheduled. Readers now continue a batch while the socket has a backlog, and a relay's verifiers take more from a long queue. Neither changes an ordinary load.

## Roofline

| Part | µs per commit |
|---|---|
| Hashes, inversion and the signature, in parallel | 40 |
| Under the engine's mutex | 7.5 |
| Sockets and the log | 11 |
| The audit, the store and garbage collection | 10 |

Eight processors allow 115,000 commits/s at that cost, and the mutex 130,000.

**Not built: an engine and a log for each slot range.** Several whole engines would multiply the subscriptions and audits of every host, and a standard host would send each of them everything.
Dividing only the table of repositories needs a second level of locks for what they share: each source's cursor and watermarks, each host's quota and repairs, and the order of the output. That is the next step
beyond eight processors. The log's one writer was a third busy.

## A later attempt

The same benchmark with its log on a disk, on 8 of 12 reserved processors of an overloaded Xeon VM, where V was 65 to 87 µs. The versions alternated. **The target of 100,000 is still missed.**
No run exceeded 64,200 commits/s, and only 5 to 6 processors were busy, so only the cost in V compares.

| Change | V per commit, before | After | Kept |
|---|---|---|---|
| Those of [the cost below saturation](relay-cost-at-peak.md) | 1.44, 1.41, 1.42 | 1.44, 1.39, 1.41 | Yes. They concern small batches. |
| The heap grows toward twice the caches and buffers between collections, up to five times its live size | 1.39, 1.41, 1.47, 1.42 | 1.33, 1.27, 1.35, 1.27 | No. The resident size rose from 1.2 to 1.7 GiB, and `test/limits` allows a node 768 MiB under hostile input. |

The second is the commit "Let a relay's small heap grow to its budget between collections". An operator gets about the same from `GOGC=400 GOMEMLIMIT=1536MiB`: 1.30, 1.39 and 1.33 V.

The rest of the profile is flat. Signatures take 16% with IFMA, the proof 34%, the audit 5%, the collector and its barriers 6%, and system calls 7%. The largest single part is SHA-256 of one message at a time, at 14%, because one proof
seldom fills the lanes. Hashing several commits together would help only with AVX-512, which the machine that came closest to the target lacks.
