# A refused quote notified once its subject was deleted

**Found by** a model-run review, as a lead, and then reproduced.

**Symptom.** An author deleted a post and kept its postgate. The quotes that the gate had refused or detached then appeared in the author's notifications.

**Cause.** A notification consulted the gate only if the quoted post was visible.

**Fix.** The gate applies as long as its record exists. **Cost.** None beyond the gate's record in the cache.

**Test.** `TestRefusedQuoteOfADeletedPostDoesNotNotify`.
