# An edited draft reused a deleted URI, or its delayed version appeared later

**Found by** the model that wrote [the earlier fix](web-edited-draft-is-published-twice.md).

**Symptom.** On a standard host, an edited draft took the URI of its deleted post. On any host, a delayed version was published after the deletion of the edited one.

**Cause.** The versions shared a record key, which excludes another only while the record exists.

**Fix.** Each post is sent with `swapCommit`, so any later commit invalidates a delayed request. An edited draft takes a new key, and checks its former keys after it has read the commit.

**Cost.** One more request for each post. Other writes could [starve a post](web-post-starved-by-other-writes.md).

**Tests.** In `test/browser`: "a delayed version of a draft does not appear after the edited post is deleted", "an edited draft does not take the URI of its deleted post on a host without request IDs".
