# An old disk from a group of one elects itself

## Found by

Independent, model-run tests of hosts and of operations.

## Symptom

A group grew from one member to three. The first member, started from a copy from before the growth, was ready at once and
acknowledged writes that the others never got, whether or not they were running.

## Cause

With one voter on its disk, no answer was missing from its poll. If it did learn the new membership, Raft still started with the
stored one. The vote floor was enforced by dropping vote requests, and a sole voter sends none.

## Fix

A member's vote for itself now obeys the vote floor. A sole voter without a witness waits for every `--member`, and for 1.5 s for
connections from members that its disk and its flags do not know, which it then polls too.

A member whose flags name only itself also keeps the membership in its witness directory, and waits for the voters of a later one.
If it has rebooted too, and those are all down, nothing can tell it. It serves, stops when one of them connects,
and stores that verdict in `diverged.txt`, because its terms may by then equal the group's.

## Alternatives and mistakes

Waiting for every `--member` in groups of any size would make a reboot wait for a removed member whenever an operator has not
updated the flags.

## Cost

A group of one member starts 1.5 s later after a reboot, and waits for removed members that `--member` still lists. A node without
`--member` is not affected. Status requests and streams carry a membership index, which earlier releases ignore.

## Tests

`TestDiskFromAGroupOfOneWaitsForTheListedMembers`, `TestDiskFromAGroupOfOneDoesNotElectItselfBesideItsGroup`,
`TestDiskFromAGroupOfOneWaitsForTheMembersThatItsMachineKnows`, `TestSoleVoterThatLearnsOfLaterMembersNeverStartsAgain`. Expected to fail:
`TestKnownIssueDiskFromAGroupOfOneServesWhileTheOthersAreDown`. That member's disk, flags and network are exactly those of a group of one
after a reboot, so only a rule that stopped every such group could stop it.
