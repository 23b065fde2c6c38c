# A survivor's uncommitted entries reuse sequence numbers

## Found by

An independent, model-run test of the fixes of replication.

## Symptom

A leader appended a write while both followers were down, and failed. They acknowledged another write, and then lost their disks.
When the former leader restored them, its write was published under the other's sequence number. If both were of one account, the
relay's commit no longer extended the host's head, and was not recovered.

## Cause

A new leader commits its whole log before its role can advance the numbers or read the relays.

## Fix

Before a leader applies entries of its own term, it writes the last one's index to `synced-seq`, without an fsync. An empty member
that finds exactly one voter with a log tells that voter so, before it votes. If the voter led the term of its last entry, it
replaces the entries after that mark with one empty entry of a new term, through an ordinary Raft append. The role then
recovers the majority's writes from the relays.

On real processes, the account was desynchronized without its acknowledged post before the fix, and has the post after it.

## Alternatives and mistakes

Dropping the entries after the stored commit index would lose acknowledged writes, because that index lags. Renumbering them is not
deterministic, because after an ordinary reboot each member knows another commit index. Both were reasoned only.

## Cost

One write to the page cache per applied batch on a leader, and one field in status requests, which earlier releases ignore. If the
lost majority did commit a discarded entry, it comes back only from a relay, like its other writes.

## What remains

A reboot can lose the mark's last values, and a follower never knows what its leader has acknowledged. Their logs are then the same
whether the tail was acknowledged or replaced, so they keep it. So does a survivor beside another disk, which might commit the tail.

## Tests

`TestLostMajorityReusesNoSequenceNumber`, `TestRestartedSurvivorReusesNoSequenceNumber`.
`TestKnownIssueLostMajorityReusesASequenceNumber` shows the reboot.
