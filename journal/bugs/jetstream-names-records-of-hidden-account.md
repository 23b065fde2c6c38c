# Jetstream named records that a taken-down account had written

**Found by** a model-run review of the code.

**Symptom.** An account that a view had taken down created a record and deleted it. Jetstream withheld the creation, and sent the deletion
with the key that the account had chosen.

**Cause.** Every deletion of an inactive account was sent, so that subscribers can erase what they have.

**Fix.** Only the deletion of a record that was announced is sent. The partition already noted that.

**Cost.** None.

**Test.** `TestJetstreamSendsDeletionsOfAnInactiveAccountAndChangesWithoutATime`.
