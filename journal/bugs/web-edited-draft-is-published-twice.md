# A draft that was edited after an unknown outcome was published twice

**Found by** an independent, model-run test of the clients.

**Symptom.** A proxy answered 502 to a post, and delivered it later. Its author had corrected the text and posted again, and both texts were
published.

**Cause.** An edited draft took a new key whenever the host had no record at the old one, so as not to inherit the replies of a deleted
post.

**Fix.** The draft stores the records that it has sent, and repeats them with a `swapCommit` that never matches. Only an executed request ID
succeeds then. If none does, the draft keeps its key, so only one version can be created.

**Limits.** A standard host gives one answer for a deleted post and a delayed one, so the draft keeps its key in both cases. A delayed
version can still appear after the edited one has been deleted. Both have [since been fixed](web-delayed-draft-version.md).

**Cost.** One request for each unconfirmed version.

**Tests.** In `test/browser`: "a draft that is edited while its request is delayed is published once", "an edited draft does not take the
URI of its unconfirmed post that was deleted".
