# A witness vouches for a disk after the member ran elsewhere

## Found by

The journal recorded it as a limit, and an independent, model-run test showed the loss.

## Symptom

A member ran on a second machine, and returned to the first. It trusted the old disk there, formed a majority with a lagging
member, and an acknowledged write was lost.

## Cause

The witness in the first machine's memory knew nothing of the second run.

## Fix

A start without a witness needs enough peers to meet every majority. It now raises the member's generation on their disks before
it starts Raft. A start with a witness needs the answers of a majority, and revokes the witness if one of them knows a later
generation.

A single node has no peer to tell it. After a restart, a single host therefore asks its relays for their cursors, and a single
directory for their checkpoints, before it answers. If one is ahead, the node recovers as after a reboot.

A host at first never asked a silent relay again, so that relay's later commits and passwords stayed lost. It now asks until each has
answered once. If one is ahead, or has subscribed with a cursor that is, the host compares itself with its relays as after `--recovery-timeout`.

## Alternatives and mistakes

A number that every start raises fails on paper: two restarts on the former machine, without peers, overtake the other one.

At first a peer answered only after its fsync. An independent, model-run check showed that one blocked disk then kept a rebooted member
out. A peer now waits about a second for its disk, and then answers from memory (`TestRebootedMemberRejoinsBesideAStalledDisk`).

## Cost

A start without a witness takes one more poll and one more fsync on each peer. A member with a witness replays its log only once a
majority answers. Members of earlier releases store no generations, so the protection is complete once all are upgraded.

A single host or directory restarts up to 2 s later if a relay accepts connections and does not answer. A configured relay that
reports a false cursor makes a host's restart wait for every relay, as a reboot does.

## What remains

While its relays are down, a returning node has the same disk, witness and answers as one that merely restarted. Refusing both
would make each restart of a process depend on every relay. An account that is changed in that time loses what only the relay had. A view has no check, since no other node stores its position.

Three changes were tried for a host that restarts while a relay is silent. None was kept.

| Attempt | Result |
|---|---|
| Wait for the relay, as after a reboot | The host never became ready while the relay was down. Eight tests that start it so timed out. |
| Begin a late recovery at once | A password from the second machine survived a change on the first. But the recovery's seq jump hid the relay's lead from the next restart, which served the old password and head although the relay was up. Four tests failed. |
| Only defer seals until the relay responds | That password survived, and the tests of former machines passed. |

The third was judged riskier than the bug, from reading the code. It saves no commit of an account that writes meanwhile, and it applies to every restart with one relay down.
Until that relay returned, a current host would erase no departed account, withhold the seals of moves from its working relays,
and [limit](../../docs/limits.md) each account's changes.

## Tests

`TestWitnessOfAFormerMachineProvesNothing`, `TestSingleHostOnItsFormerMachineCatchesUp`,
`TestSingleHostOnItsFormerMachineCatchesUpFromALateRelay`, `TestSingleDirectoryOnItsFormerMachineCatchesUp`.
`TestKnownIssueSingleNodeTrustsTheDiskOfItsFormerMachine` shows what remains.
