# A blob that the new host had taken down stopped every move

**Found by** an independent, model-run check of recorded requests.

**Symptom.** Each run failed at `uploadBlob`. A recovery had changed the directory by then, so the account stayed offline.

**Cause.** The command recognized only the reference PDS's message for that refusal, and the browser none.

**Fix.** Both report a blob that gets `BlobTakendown` as not moved, and continue.

**Cost.** None.

**Tests.** `TestBlobThatTheNewHostHasTakenDownDoesNotStopAMove`, and in `test/browser`: "a file that the new host has taken down does not stop a move".
