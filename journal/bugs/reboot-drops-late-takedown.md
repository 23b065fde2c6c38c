# A reboot dropped a late relay's takedown

- **Found by:** an independent, model-run test of seals.
- **Symptom:** a host was restored without the only relay that had a takedown or deactivation, and the account posted. If the
  relay was first compared during a reboot, the account stayed active.
- **Cause:** `applySeal` takes a commit between the seal and the host's start as proof of a withheld activation. `Recover` passed
  the latest start, so the commits since the restore counted.
- **Fix:** it uses the earliest start without any of the compared relays, as the late comparison does.
- **Cost:** one read per relay and attempt.
- **Tests:** `TestLateTakedownAppliesDuringAReboot`, `TestLateTakedownAppliesDuringARestoreOfALaterBackup`.

## After a second restore

- **Found by:** the work on that fix, which left it open.
- **Symptom:** the same, after a restore from a backup that precedes the first restore. A test for it also showed that such a
  post lifted a takedown in the second backup, if the first restore had used an older one, and undid a late relay's deletion.
- **Cause:** that backup lacks the time of the first start, so the post looked like one after a withheld activation.
- **Fix:** until every relay is compared, a host signs revisions with the clock ID 1023, and otherwise never. Such a commit proves no
  activation, unless no compared relay keeps seals. A relay cannot forge or remove that mark. Nor does it supersede a deletion, except in a state whose
  upgrade is incomplete.
- **Rejected:** never lifting a status by a commit would let a relay hide an account with an old seal. A seal before each account's
  first commit would add two events per writing account, and would not pass a standard relay.
- **Cost:** one row read per commit, whose effect on throughput was not measured. One process in 1,024 of an earlier release had that
  clock ID: if the seal of an activation is missing too, its account stays inactive until the next activation.
- **Tests:** `TestSecondRestoreKeepsALateStatus`, `TestSecondRestoreKeepsAnActivationWithoutARelay`,
  `TestLateStatusAppliesAfterTwoRestoresWithoutItsRelay`.
