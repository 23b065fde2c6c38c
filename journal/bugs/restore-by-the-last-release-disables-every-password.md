# A restore to a time by the last release lost every password in an upgrade

**Found by** an independent, model-run test of the fixes to restores, on real processes.

**Symptom.** `mumble restore --at` of 2ed7ce04 wrote a data directory, and the new release started it first. Every password, app password and session was disabled.

**Cause.** 2ed7ce04 does not record the first segment that a restore gives up. The host took the absent number for a gap in the log.

**Fix.** Without that number, the host reads the log from the oldest snapshot of its history. It skips the entries that the history has kept, as it did before.

**Cost.** That one start reads the whole retained log.

**Test.** `TestRestoreToATimeByAnEarlierReleaseDisablesOnlyReplacedPasswords`.
