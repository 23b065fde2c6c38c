# One paused member stopped a directory's reads during an outage of the archive

Found by an independent, model-run test of the fix that keeps a replaced directory from passing barriers. That fix caused it.

## Symptom

Three members ran behind a round-robin proxy. With the archive down and one follower paused, the leader refused 90 and 100 of 100 reads with 503. 2ed7ce04 refused none.

## Cause

Without its archive, a member asks its public URL whether it has been replaced, and all reads share one such request. Each third request reached the paused member,
held every read for 2 s, and then failed them all.

## Fix

Up to 7 more requests follow an unanswered one, 100 ms apart, and the first answer of a node with the service's state decides. Each still starts after the read that it answers.

## Cost

None without a faulty member. With one, no read failed, and the median took 103 ms.

## Tests

`TestFaultyMembersBehindThePublicURLFailNoReadDuringAnArchiveOutage`.
