# Large replies made a proxied thread fail

**Found by** an independent, model-run test of queries.

**Symptom.** Three valid replies made `getPostThread` give 502 through the host, for every reader with a mute or a bookmark.

**Cause.** A view ends a page after the item that exceeds 4 MiB, and one item can have megabytes. The host decoded at most 5 MiB.

**Fix.** A response of the host's own view may have 20 MiB. It counts as one of the four concurrent decodings for each 5 MiB, so their memory has the same bound.

**Cost.** A service that an account names keeps the limit of 5 MiB, because anyone can run one.

**Test.** `TestPageThatExceedsTheViewsLimitIsProxiedWithMutes`.
