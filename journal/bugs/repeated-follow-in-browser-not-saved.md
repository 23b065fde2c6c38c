# A repeated follow or block in the browser saved nothing

**Found by** an independent, model-run test of the clients.

**Symptom.** The response to a follow was lost, and another device unfollowed. A second click showed "Unfollow", and the host had no
record.

**Cause.** `NewRecord` repeated its request ID, which the host executes once.

**Fix.** If the user's repetition is `unchanged` and the record is absent, it is saved under a new key, as in the Go client. This
covers likes, reposts, blocks and votes.

**Cost.** One `getRecord` after such a repetition.

**Tests.** "a repeated follow is saved although another device has undone its unconfirmed attempt" in `TestWebClient`.
