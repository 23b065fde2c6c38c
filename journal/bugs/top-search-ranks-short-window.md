# A partitioned view ranked too few candidates

**Found by** an independent, model-run test of clients.

**Symptom.** With 8 partitions and all matches in one, `sort=top` ranked 72 candidates instead of 250, and missed the most liked post.

**Cause.** Each partition is asked for twice its share, and the window ended where the first truncated result did.

**Fix.** `Cache.Search` asks each partition whose result ends inside the window for the rest. That covers all its users: posts, quotes, accounts, feeds, suggestions and trends.
The ranked lists of the follow graph read cached lists, which continue by themselves.

**Cost.** A second request to such a partition. Asking all for 250 would make an evenly distributed search read `partitions / 2` times as much.

**Test.** `TestTopSearchRanksAWholeWindowOfOnePartition`.
