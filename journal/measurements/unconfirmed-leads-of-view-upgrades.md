# Two leads about upgrades of views

Both came from a model-run review, and were tried on separate processes with one account of 2,000 posts, one member per partition and no load.

| Lead | Result |
|---|---|
| Reads say that an index "is not built yet" 24 s after an upgrade from e71e2c6. | Not reproduced. `searchPosts` answered within 0.3 s of the restart, from either release, in one process and in two tiers. An upgraded query node gives 503 for as long as its indexer is not upgraded, as the changelog says. |
| A split from a partition of bbd5010 hangs. | It does not hang. It fails after 60 s, because the index definitions differ, and retires nothing. After an upgrade of the source, the same command took 0.4 s. A split from e71e2c6 needs no upgrade. |
