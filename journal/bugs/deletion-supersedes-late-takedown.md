# A deletion superseded a late relay's takedown

- **Found by:** the work on [concurrent seals](concurrent-seals.md), which left it open.
- **Symptom:** an account that was deleted before a missing relay returned lost the takedown that only this relay had.
- **Cause:** the seal of a deletion was in no branch, so the relay dropped the earlier one.
- **Fix:** it is in the branch of the host's start, and keeps its high `IssuedAt`. A merge takes only takedowns from earlier changes.
- **Cost:** relays keep a deleted account's concurrent encrypted seals until the host has compared every relay.
- **Tests:** `TestDeletionKeepsTheTakedownInALateSeal`, `TestRestoreMergesADeletionWithAConcurrentTakedown`.
