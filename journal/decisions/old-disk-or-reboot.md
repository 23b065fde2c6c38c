# An old disk or a reboot, and a pause across a restore

## Problem

Three of 10,000 simulation seeds lost a commit that a relay had. The host's disks were copies with the archive's last entry, and it could
not reach the relay at its start. It took that for a power loss, and signed another commit on the same parent.

## Which input tells the two apart

| Input | Result |
|---|---|
| The witness has a higher position than the disk that it names | **Used.** It is a proof, and was discarded: the witness only said "proven" or "not proven". Such a disk is now restored, which waits for every relay. It needs a machine that has not rebooted, and a copy from the last process. |
| A witness of a later process, with another token | Not used. A disk that was moved away and back looks the same, and is current. |
| The inode number and birth time of a file | Not built. They show a copy and not its age, so moving a current directory after a crash would end every session. A snapshot of a block device keeps both. |
| Waiting for every relay after each power loss | Rejected. One relay that is gone would stop every host that reboots. |
| A note in the archive before each commit, or publishing only archived commits | The first is `--archive-commits sync`, at 54 ms a commit with a 30 ms store. The second adds up to 400 ms to freshness, and loses the commit anyway. |

After a reboot, the disk, the archive and the silence of the relays are the same in both cases. So that remains a limit, and what can be promised is
that a commit found later is replayed, or else listed and answered with `NotYet`.

## That promise did not hold

I expected only to add a test. A new fault of the simulation makes the case frequent (a copy from a moment ago, and a partition from the relays),
and a new check asks each view for the lost revision. Together with an ordinary test with two reboots, they found four bugs.

| Bug | Fix |
|---|---|
| A query node remembered the lost revision as one of the account's last, and met it although the host had listed it. 5 of 150 seeds. The existing test passed because nothing had read the account before. | The list overrides that memory. |
| A view reads the list after the host's empty commit. A repair that had begun earlier passed that commit inside an export, and never read it. 2 of 300 seeds. | A repair that ends above its target asks for the head again. |
| A second reboot forgot when the first had begun, so a commit skipped at the first was never listed. | The record keeps the earlier starts until every relay has been compared. |
| A second reboot turned a relay's cursor into certain evidence of a loss, and signed every head at once. That made commits unrecoverable which the relay returned a second later. | The relay gets its 15 s in that case too. |

## A pause across a restore

A process that was paused reads the archive's record before it continues. That check ran before a batch was applied, so the commits inside the
batch, and those between the batch and their responses, were acknowledged by a replaced service. It now runs after the batch, before its events
are published, and again before the first byte of each write's response. What remains is the time between that check and the system call, which no
client can tell from a delayed packet. Only `--archive-commits sync` covers that.

The check also reads the wall clock, since a suspended machine's monotonic clock can stop. A step of that clock costs one read of the record.
