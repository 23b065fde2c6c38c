# An existing host acknowledged changes with an empty archive

**Found by** an independent, model-run test of durability across upgrades.

**Symptom.** A host with data restarted with `--archive`, while the store refused it or one member was down. It acknowledged commits and sign-ups without a time bound, the archive had no object, and
`mumble_archive_lag_seconds` was 0.

**Cause.** Every wait for the archive returned at once until the registration had given the service its ID. The registration waited for all members in silence.

**Fix.** A leader with `--archive` treats the archive as unavailable until the service is registered. After 5 s the log says what the registration waits for, such as the URLs of absent members, and the lag counts from the
start of the process. `member remove` still works, since it may be the remedy. A directory has the same code.

**Mistake.** The first fix also refused the commands of a recovery. The registration waits for that recovery, so a directory of an earlier release that started after a reboot, or from a backup, never became ready.
`TestDataOfEarlierReleasesOpensWhole` showed it, and its first timeout was wrongly put down to a busy machine. Those commands, during which the service answers no client, do not wait for the archive.

**Cost.** While `--archive` is added to a group one member at a time, a leader that has it refuses changes until the last member has it too. Changes are also refused while the first snapshot is uploaded.

**Tests.** `TestExistingHostAcknowledgesNothingBeforeItsRegistration`, `TestGroupWithAnAbsentMemberAcknowledgesNothingUntilItRegisters`.
