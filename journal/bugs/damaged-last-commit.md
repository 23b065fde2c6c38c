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

At first no commit waited for that file's fsync, so damage to a commit from the last half second before a power loss still looked
like a torn write. The only voter of a directory or host now waits for it. Others sync it half a second later: a member of a
group gets the commit from its peers, and an indexer from the hosts.

## Alternatives and mistakes

A trailer behind the last record would be lost with the same sector, or with a truncation. The witness cannot tell damage from an
old copy. The two fsyncs cannot overlap, because a mark that is durable first would report a torn write as damage.

## Cost

Median of 500 alternating commits of 5 KB, in a Python loop on a shared machine at a load average of 58: 302 µs without the file,
300 µs with it, and 604 µs with a second fsync.

The median of 400 sequential `createRecord` calls to a single host rose from 2.58, 2.93 and 2.50 ms to 3.32, 3.44 and 3.68 ms, in alternating runs
at a load average of 85. Concurrent writes share both fsyncs: `BenchmarkPropose/commit` took 35 to 44 µs per command before, and 36 to 44 µs after.

A node with such damage now needs an operator, where a host used to recover from a relay. A copy of a data directory that was
taken file by file under load can be refused in the same way.

## Tests

`TestDamageToTheLastCommitIsReported`, `TestMarkOfTheLastCommitSoonSurvivesAPowerLoss`, `TestDamageJustBeforeAPowerLossIsReported`.
The power loss is that of a simulated file system.
