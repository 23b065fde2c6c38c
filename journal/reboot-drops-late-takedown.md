# A reboot dropped a late relay's takedown

- **Found by:** an independent, model-run test of seals.
- **Symptom:** a host was restored without the only relay that had a takedown or deactivation, and the account posted. If the
  relay was first compared during a reboot, the account stayed active.
- **Cause:** `applySeal` takes a commit between the seal and the host's start as proof of a withheld activation. `Recover` passed
  the latest start, so the commits since the restore counted.
- **Fix:** it uses the earliest start without any of the compared relays, as the late comparison does.
- **Cost:** one read per relay and attempt.
- **Tests:** `TestLateTakedownAppliesDuringAReboot`, `TestLateTakedownAppliesDuringARestoreOfALaterBackup`.
- **Open, not attempted:** a backup from before the first restore lacks the time of that start:
  `TestKnownIssueSecondRestoreDropsALateTakedown`.
