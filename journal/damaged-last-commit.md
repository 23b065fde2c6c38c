# Damage to the last commit is dropped silently

## Found by

The journal recorded it as a limit, and an independent, model-run test showed the loss.

## Symptom

After SIGKILL, one flipped bit in the last Raft entry of a single host removed an acknowledged post without any message.

## Cause

Only a later record proved that a record had been synced, so the last commit looked like a torn write.

## Fix

After each fsync, and before any acknowledgement, the Raft log writes its last sequence number to `synced-seq`. A log that ends
below that number is reported as corrupt, with the file and the remedy.

No commit waits for that file's fsync. It survives the process at once, and is synced half a second later. Damage to a commit from
the last half second before a power loss therefore still looks like a torn write. A member of a group gets it from the others.

## Alternatives and mistakes

A trailer behind the last record would be lost with the same sector, or with a truncation. The witness cannot tell damage from an
old copy.

## Cost

Median of 500 alternating commits of 5 KB, in a Python loop on a shared machine at a load average of 58: 302 µs without the file,
300 µs with it, and 604 µs with a second fsync. The complete fix would thus double the latency of every commit for a coincidence
of two faults within half a second, and was not chosen.

A node with such damage now needs an operator, where a host used to recover from a relay. A copy of a data directory that was
taken file by file under load can be refused in the same way.

## Tests

`TestDamageToTheLastCommitIsReported`, `TestMarkOfTheLastCommitSoonSurvivesAPowerLoss`; `TestKnownIssueDamageJustBeforeAPowerLossIsNotReported`
shows what remains.
