# An undo in the browser left a duplicate that the view had not indexed

**Found by** an independent, model-run test of the clients.

**Symptom.** With a lagging view: follow, reload, follow, unfollow. One follow remained.

**Cause.** The search for duplicates fell back to a stale read, and took its lack of a record as proof. So it did if the view omitted
the subject.

**Fix.** That read has no fallback. In both cases the client lists the host's records.

**Cost.** One request per 100 records of the collection, in those cases.

**Tests.** The two "an undo removes every duplicate if the view …" in `TestWebClient`.
