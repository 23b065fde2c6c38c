# An undo kept a duplicate that its view had taken down

**Found by** an independent, model-run test of queries.

**Symptom.** `mumble follow --undo` reported success, and other views still counted the follow.

**Cause.** After one deletion, the clients took the view's empty answer for proof that no record remained.

**Fix.** The Go client always ends an undo with a listing of the host's collection. The browser does so for follows and blocks.

**Cost.** One request for each 100 records of the collection, after the visible record has been deleted. That was later [limited](undo-lists-every-record.md).

The browser at first omitted likes and reposts, because 20,000 likes took 200 requests. With that limit it lists them too, in up to 10 requests after the button has changed.

**Tests.** `TestUnlikeDeletesADuplicateThatTheViewHasTakenDown`, and in `test/browser`: "an undo removes a duplicate that the view has taken down" and
"an unlike removes a duplicate that the view has taken down".
