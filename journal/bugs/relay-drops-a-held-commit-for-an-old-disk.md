# A relay dropped the only copy of a commit when a host on an old disk answered first

Found by an independent, model-run analysis of simulation seed 20333.

## Symptom

An `async` host booted on a copy of its disk from before an acknowledged commit, and could not reach its relay. The relay held that commit behind a reactivation.
When they reached each other again, the commit was gone, although the account had not written since.

## Cause

The relay's repair asked for the head before the host asked for the held commits. An answer with a lower head, or of an inactive account, made the relay discard them as orphans.

## Fix

The relay still does not publish them. It keeps the last 32 MiB of them in memory, and `listHeldCommits` returns them too. If the host cannot be authenticated, they are left out:
an orphan can be weeks old, and must not stop a restore that the public URL does not lead to yet.

Rejected: naming the held revision in `getHeads`, and retrying while the answer is provisional. That keeps the account hidden meanwhile, and an inactive account's answer is never provisional.

## Cost

Up to 32 MiB in a relay. A restart or a new leader forgets them, as it does every held commit.

## Test

`TestOldDiskRecoversAHeldCommitAfterItHasAnsweredTheRelay`, which fails in both cases without the fix. With separate processes, 2ed7ce04 and the code before the fix lose the post, and keep it if the host asks first.
