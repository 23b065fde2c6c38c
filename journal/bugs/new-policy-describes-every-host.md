# The policy of a new host made a relay describe every host

**Found by** a comparison of the peaks in `test/limits` with their limit of 768 MiB. In `TestRelayHostCountLimit` the relay reached 687 to 721 MiB in three runs.

**Cause.** To refuse a parent domain, `updateHost` built and sorted the status of every source under the engine's lock, and parsed every URL.
That was 3.3 GB of garbage for the first 4,500 hosts.

**Fix.** The check iterates over the URLs, and parses only those that can match. The test took 29 to 34 s instead of 74 s on a loaded machine.

**What remains.** The guess that this garbage made the peak was mostly wrong: ten runs now reach 670 to 699 MiB. Each host, even a banned one,
has four goroutines. Their stacks take 235 MiB, and the heap grows to 265 MiB between collections. `Prefault` leads their sum by a quarter,
up to the end of its reservation of 640 MiB, which probably explains the narrow range. Starting no goroutines for a banned host was not tried.

**Test.** `TestCheckTargetAllocatesNothingForOtherDomains` covers the parsing. No test covers the omitted statuses.
