# A survivor's uncommitted entries reuse sequence numbers (open)

## Found by

An independent, model-run test of the fixes of replication.

## Symptom

A leader appended a write while both followers were down, and failed. They acknowledged another write, and then lost their disks.
When the former leader restored them, its write was published under the other's sequence number. If both were of one account, the
relay's commit no longer extended the host's head, and was not recovered.

## Cause

A new leader commits its whole log before its role can advance the numbers or read the relays.

## Fix

None. Dropping the entries after the survivor's commit index would lose acknowledged writes, because that index lags. Renumbering
them is not deterministic, because after an ordinary reboot each member knows another commit index. Both were reasoned only.

## Tests

`TestKnownIssueLostMajorityReusesASequenceNumber`
