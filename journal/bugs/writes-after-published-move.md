# The old host acknowledged writes after a published move

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** After a move that the owner published directly, the old host accepted writes until its next poll: 0.8 s, or a minute
for a `did:web`. The activation succeeded without them.

**Cause.** Nothing told the old host, and the new host dropped commits dated after the move without a word.

**Fix.** The activation calls `refreshIdentity` on the old host, which fences it, and then compares heads. Any further commit gives
`RepoBehind`. The owner imports a new export to keep such commits, or sends an option to give them up.

**Cost.** A former host that keeps signing commits forces the owner to send `skipPreviousHost` or `trustPreviousHost`.

**Test.** `TestActivationStopsThePreviousHostAndReportsItsLaterWrites`.

## A lease closes the remaining interval

That fix reported the lost writes, but the old host still acknowledged them. A `did:web` got
[a read per write](former-host-acknowledges-web-writes.md). A lease was dismissed, on the grounds that an owner's operation cannot wait for it.
It can, if the lease is short and the directory need not know who holds one.

**Fix.** The directory acknowledges a change of host 500 ms after committing it, also to a repeated submission. A write needs a complete read
of `/export/updates` that began less than 475 ms before its arrival. If the account is listed and not yet reconciled, the write resolves its identity.
Only durations are compared, never the times of two machines.

**Rejected.** A read for each write adds a round trip to all of them. A call from the directory to the old host lets anyone choose a URL for the
directory to request. Waiting for the periodic poll itself would hold every write behind the reconciliation of one locked account.

**Cost.** A move takes 500 ms longer. A host with writes reads the directory five times a second, instead of once. About half of the first writes
of an idle host wait for one round trip, and others wait only if that exceeds 240 ms. When the directory hangs, writes stall once, for at most 1 s. With 0.6 to 0.9 s of latency,
the median write takes 350 to 700 ms, and with more the stalls recur.

**Left.** A host that gets no response cannot tell an outage of the directory, in which no move is possible, from a partition that hides one.
Refusing in both would stop every write of the network during an outage, and `TestViewWithoutTheDirectoryServesItsLastStateAndReportsItsAge` requires those writes.
`TestKnownIssueOldHostWithoutTheDirectoryAcknowledgesAWriteAfterAMove` shows it; under its earlier name that test had the same partition.
A standard directory, or one of an earlier release, does not wait. A write that arrives before the acknowledgement can complete after it, and the activation reports it.

**Tests.** `TestOldHostRefusesWritesOnceTheDirectoryHasAcknowledgedAMove`, `TestWritesContinueWhileTheDirectoryHangs`.

**A mistake**, found by an independent, model-run test of this fix. After any failed read, writes skipped the check until the next success, and so missed a move
just after a restart of the directory. Only a timeout does that now; another failure lasts as long as a lease.
Test: `TestFailedReadOfTheDirectoryDoesNotHideALaterMove`.

**The second after a partition.** After a timeout, writes still skipped the check, and so missed a move right after the partition had healed. Now every write needs a
read that began within the lease, but after a timeout the next reads get only 200 ms. On real processes, with a proxy that dropped the host's requests until
the move was submitted, the next write got 200 before the change, and was refused in two of two runs after it.
During the partition, writes 50 ms apart still took 3 ms, and writes 1 s apart took 207 ms instead of 3. A directory that needs over 200 ms to respond counts as unreachable until the
periodic poll succeeds. Test: `TestUpdateRightAfterAPartitionFromTheDirectoryIsChecked`.
