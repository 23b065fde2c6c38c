# The Go client's undo succeeded without deleting

**Found by** an independent, model-run test of the clients.

**Symptom.** `Unlike` kept the like if its URI had a handle and the view was down, or if the view had taken the like down.

**Cause.** The host's records were compared with the URI as text. A view that named no record was trusted.

**Fix.** The handle is resolved first. If the view names no record at all, the client lists the host's.

**Cost.** An undo with nothing to undo makes one request per 100 records of the collection.

**Tests.** `TestUnlikeDeletesALikeThatTheViewDoesNotName`.
