# Two waits of a host with asynchronous commits cannot end by themselves

With `--archive-commits async`, a host acknowledges a commit once a majority has it on disk, without any other party. That is the mode's purpose, so both proofs assume it. Each gives two histories in which the waiting nodes have
the same disks and receive the same messages. They must then act alike, and any answer is wrong in the second. Both were reasoned, and the named tests assert the waits.

## Two rebooted members, and a silent third

| | First history | Second history |
|---|---|---|
| Before the power loss | Nothing follows the state S. | A and C store commit c after S, and acknowledge it. B and the archive lag, and no relay that answers has it yet. |
| A starts on | Its own disk | A copy from S |
| C is | Destroyed | Cut off, with c |

A reboot removes the witness, so A and B see S everywhere, and no C. In the second history only one disk was rolled back, which a group of three promises to survive. A read there omits c, and a write forks over it.
A timeout adds nothing, because a cut can last any time. No subset of the accounts is safe, because c can be any account's.

| Way out | Why not |
|---|---|
| Wait for all three members, or for a note in the archive that one lags | It makes the first history provable, but each commit waits for the slowest disk, and a failed member during an outage of the archive stops writes. The mode exists to avoid both dependencies, and `sync` already makes that trade. |
| Remove a dead member without a spare | It helps only if the reboot comes after the timeout, and makes a group that cannot regain its third member without an operator. |
| Start, and list the loss later | That is what `--trust-disk` lets an operator choose. As a default it breaks the promise for one lost disk. |

Test: `TestRebootedMajorityGivesUpASilentMemberOnlyIfTheArchiveHasEverything`.

## A restored host, and a silent relay

In the first history, the archive has every commit. In the second, the host has acknowledged c and sent it only to relay R, which has published it, and then lost its disk. R is silent in both.
The other relays give only a lower bound of what was published, and the archive's reservation of sequence numbers an upper bound that is never reached. So a read may omit c, and a write makes c unrecoverable although R still has it.

To serve only the accounts without a commit in the last second, the archive would need their names before each acknowledgement, which is the upload that the mode saves. After an outage of the archive, that second has no bound either.

Test: `TestRestoreWaitsForADeadRelayOnlyIfThatCanHaveAcknowledgedCommits`.
