# Wrong answers that have no fix

In each case, two histories give the node the same inputs and need different answers. These are arguments, and no fix was built. [A review](../measurements/review-of-changed-tests-losses-and-answers.md#the-arguments-without-a-fix) accepts four, and the first only for an outage of the archive.

## A recent copy of a view's disk

The view applies commit C, which it has fetched from the host, and no relay has. The host fails, and the view boots on a copy from before C. In the other history, C never reached the view, and it merely reboots.
The disk, the relays and the host are the same, so only the archive can differ. It does only if C waited for a write to it. While the archive is unreachable, that stops every repair, and with it the takedowns that views learn from hosts.
A relay may also omit in its replay what it once sent, so the same would hold for every commit. Refusing both histories would hide a dead host's accounts after each reboot.

A write before each fetch, skipped in an outage, closes the second before a crash, and [was built later](../bugs/recent-copy-lacks-a-fetched-commit.md). `TestRecentCopyOfADiskLacksACommitFetchedDuringAnOutageOfTheArchive` shows the case of an outage.

## A lowered Jetstream cursor without an archive

A client sends the time of the disk's last event, either because it has seen nothing later, or because it has lowered a later cursor. The request and the disk are the same, and nothing else outlives the machine.
Refusing it would end every subscription at every reboot. `TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot` requires exactly the cursor of `TestJetstreamWithoutAnArchiveMissesTheGapOfALoweredCursor` to resume.

## A kept revision after another tool's move

A view starts after a move to a standard host, and a read asks for an earlier revision. The mover has copied that write, or an older export. The operation names no revision, the host serves only its head, and the write's record may have been deleted since.
Meeting the revision would be a wrong answer in the second history, so both get `NotYet`.
The former host cannot help either: it serves no commit of a deactivated account, and equal roots would not exclude a later write and its deletion. `TestKeptRevisionIsRefusedAfterAnotherToolsMove` shows it.

## Replies under a root whose author was always inactive

No host serves a record of an inactive account, so a new view gets the same inputs whether or not that root has a threadgate. Showing the replies would publish those that the gate refuses. The view omits them, and marks the response.
A Mumble host could report whether such an account has any gate. That would disclose part of a repository which its owner has withdrawn, and would not help with a standard host.
`TestRepliesUnderAThreadgateThatTheViewNeverReceivedAreOmitted` shows it. Since that report is possible, the case of a Mumble host is a known issue.

## Two views with one secret and one archive

An empty partition starts at a new URL while another one with its secret serves the same slots. It is either a part of a second view, or the replacement of that partition, which must inherit its takedowns. Its flags, the archive and its peers are the same.
A flag that names the view would be as easy to copy as the secret. A needless takedown can be reversed, and a lost one cannot be noticed, so the partition inherits. This was later [fixed with the query nodes' URLs](inheritance-of-policies.md).
