# A write that had waited for the archive started after its client had left

**Found by** an independent, model-run test of durability under faults of the archive.

**Symptom.** A `createRecord` waited behind its account's slow `putPreferences`. Its client closed the connection, found no post and sent it again. The first was signed seconds later, so the post existed twice.

**Cause.** The client was checked after the wait for a processor, but not after that for the account's change.

**Fix.** A write that has waited for a change or for the archive is not started. The member that has its connection checks the client, and sends it again, as for an overtaken request. A second check on the leader would not
do: it cannot see the client of a small write that a follower has forwarded. A repeated write starts at once after a wait of under 50 ms, or a stream of refreshes could use up its attempts. Other changes of an account
check their client once they have the account.

**Cost.** One more attempt for a write that meets a change of its account, and one system call for each such change.

**Test.** `TestWriteThatWaitsForTheArchiveIsNotStartedAfterItsClientHasLeft`, through each member of a group.

**The same mistake elsewhere.** A small write that a follower had forwarded could wait for the leader's processors for 5 s, and the leader cannot see its client. The follower now checks that client every
200 ms while it waits, and cancels the request. That costs a timer for each forwarded write, and no system call for one that is answered sooner. `TestForwardedWriteOfADisconnectedClientIsNotCommitted` shows it.
