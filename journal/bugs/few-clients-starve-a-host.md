# Abandoned `listBlobs` calls starved a host, and five addresses took all imports

**Found by:** independent, model-run tests of access control and of hosts.

**Symptom:** 400 abandoned listings each copied 400 GB, so other accounts' writes failed and SIGTERM had no effect. One account held 8, 4, 2, 1 and 1
imports from five addresses, and no one else could move in.

**Cause:** The listing read a whole record for each of its references, outside the scheduler and without cancellation. A share of "no more than is
free" halves with each client that arrives, and nothing was ever taken back.

**Fix:** The listing reads each record's CID once, without a copy, in scheduler turns that end with the request. Imports and uploads count per account
as well as per address. In every concurrency limit, a client that has nothing running displaces the newest request of whoever has the most.

**Cost:** A client that holds several slots of a full limit can lose a request in progress. As many clients as there are slots, each with its own
address and account, still fill it.

**Test:** `TestBlobListingEndsWithItsRequest`, `TestNextClientDisplacesOneThatHoldsSeveralSlots`.
