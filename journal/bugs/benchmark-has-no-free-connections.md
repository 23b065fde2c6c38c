# The benchmark's final check had no free connections

**Found by** a run on 33 machines. After a purge of single deletes, two of four load generators ended with "no free connections", and their histories lacked final listings.

**Cause.** A connection pool may grow only while it is smaller than the unused part of the descriptors. Pools that had grown during the purge or an outage kept their
idle connections for 100 s, so that part shrank with each of them. A pool that the final check needed was then limited to a few connections, for which its requests
waited until their timeout. This was inferred from the code and reproduced in a test, not on those machines.

**Fix.** While fewer than 1,024 descriptors are unused, each pool whose idle connections exceed a quarter of them closes those, at most once a second.
Concurrent updates of a pool's limit are now serialized too, since an older one could win.

**Cost.** Some reconnections, only while descriptors are scarce.

**Test.** `TestIdleConnectionsOfPastStallsDoNotStarveOtherPools`.
