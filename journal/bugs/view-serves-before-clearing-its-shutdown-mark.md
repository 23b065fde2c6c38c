# A view served while its record still said that it had stopped

Found by one failed set-up of an older reproduction, on an overloaded machine; 40 repetitions did not show it again.

## Symptom

A view was stopped, copied, restarted and killed right after it had served a deletion. Started on the copy, it served the deleted post.

## Cause

Inferred, because the run's files were gone: the record's mark of a shutdown proves a disk current, and it was cleared only by the first periodic write, after the partition had begun to serve. The test shows that window with a slow archive.

## Fix

A start clears the mark before it ingests anything. The first version waited for that write after a reboot, and an independent, model-run test found that a view then served nothing while its archive refused writes. It now waits for at most 2 s. A copy from a running view's last second remains a known issue.

## Cost

One more write at a start. A crash during the catch-up leaves the disk as unproven as any later crash does.

## Tests

`TestRecordLosesItsShutdownMarkBeforeThePartitionServes`, `TestRebootedPartitionServesWhileItsArchiveRefusesWrites`.
