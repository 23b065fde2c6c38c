# A follower with a blocked disk is elected and stays

## Found by

An independent, model-run test of hosts.

## Symptom

After a handover or a crash of the leader, a follower whose fsync was blocked became the leader. No write succeeded while its disk
blocked, although a majority was healthy.

## Cause

It needed no write of its own to win (see [term-won-twice.md](term-won-twice.md)). The rule that hands over a stalled leader
applied only once it had applied its log, which it never did.

## Fix

A candidate now needs a working disk. The handover applies to any stalled Raft leader, also while the erasure holds the log's
mutex. A leader whose handover fails asks another follower next, instead of the same one.

## Cost

A handover that first selects the blocked follower takes one more election timeout.

## Tests

`TestHandoverPassesOverAFollowerWithAStalledDisk`
