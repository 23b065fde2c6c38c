# A delayed or repeated write undid a later one

**Found by** the load generator, whose history showed deleted records that came back. That was blamed on the client, and the
generator stopped deleting records whose creation it had repeated. An independent, model-run test of the recorded limits
showed it again with one paused member, and with `mumble post` alone.

**Symptom.** A write timed out at a paused member, was repeated elsewhere, and the record was then deleted or updated. The
member resumed and executed the first attempt. Separately, a client whose response was lost repeated a post that another
device had deleted meanwhile.

**Cause.** A write was idempotent only by value: the host compared it with the current record. Nothing said whether its client
still waited, or whether it had been executed before.

**Fix.** Three checks, since no one covers every client:

| Check | Covers |
|---|---|
| Before each attempt, and at the end of the body, the receiving member polls the socket for a close. | Any client, while the request waits in a paused member. The request's context does not do: it ends only after the body is read, and never on a frequent method. |
| That member stamps the attempt with its last seq. The leader remembers which records have changed since which seq, and has an overtaken request checked and sent again. | Any client, while the request waits between members or for a processor. |
| `Mumble-Request-Id`: the commit stores a digest of the ID, the paths and the records for 2 to 4 hours. | Mumble's clients and the load generator, whatever delays or repeats the request. |

The generator deletes every acknowledged record again.

**Rejected.** Tombstones would refuse another client's deliberate recreation. A stamp for the whole account would send every
write of a busy account twice. A time stamp needs the members' clocks to agree.

**Mistakes.** The stamp "no condition" is the largest integer, and adding 1 to it made such requests fail until the timeout.
A request that is sent again carries the same DPoP proof, so the leader must release the proof first.

**Cost.** Two `poll` calls and a map entry per write, in at most about 10 MB. A write with an ID adds two point reads and a row
of 25 bytes. A write that is concurrent with another of the same record takes up to four further attempts, and the fifth had no
stamp until [a later fix](fifth-attempt-undoes-later-write.md). A client that half-closes its connection after the request gets 503.

**Left.** A proxy that delivers a request without an ID late, on a connection that it keeps open, cannot be told from a client.
Its bytes are those of a deliberate recreation. `TestKnownIssueDelayedWriteWithoutARequestIDUndoesADelete` is expected to fail.

**Tests.** `TestWriteOfADisconnectedClientHasNoEffect`, `TestRequestThatALaterWriteOvertookIsNotCommitted`,
`TestRepeatedRequestDoesNotUndoALaterWrite`, `TestRetryDoesNotRepublishAPostThatAnotherDeviceDeleted`,
`TestConcurrentWritesOfOneRecordKeepTheirProofs`, `TestRecordWithARepeatedCreationIsDeletedToo`.
