# A post that was killed just before its output was published twice

**Found by** an independent, model-run check of recorded requests.

**Symptom.** Repeating a command that had printed nothing duplicated the post after 6 and 10 of 115 randomly timed kills.

**Cause.** The client removed the record key from `accounts.json` before the command printed the URI.

**Fix.** The command prints from `client.WithResultHandler`, which precedes that removal.

**Cost.** After a kill between the two, the next post with that text reports the earlier one, and must be repeated.

**Test.** `TestPostThatIsKilledBeforeItsOutputIsPublishedOnce`.
