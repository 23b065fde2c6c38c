# Another app's writes made every post of the browser fail

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** At a round-trip time of 150 ms, posting failed while another app wrote 10 records per second.

**Cause.** [Every request had `swapCommit`](web-delayed-draft-version.md), which any commit invalidates.

**Fix.** After three conflicts, the browser checks the draft's other keys again and omits `swapCommit`.

**Cost.** Nothing invalidates that last request. If it is delayed and the draft is edited, both versions are published. That is [fixed for Mumble hosts](web-contended-draft-is-published-twice.md).

**Tests.** In `test/browser`: "a post is published although another write precedes each of its requests", and `TestKnownIssueContendedDraftThatIsDelayedAndEditedIsPublishedTwice`.
