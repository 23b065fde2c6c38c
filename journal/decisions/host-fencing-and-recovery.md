# When a host stops signing, and what it fetches before it starts

These decisions were reasoned about and then tested; none involved a measurement.

## Fetching the previous host's last commits

Standard tools export first and deactivate last, so writes in between exist only on the old host. The obvious place to
fetch them is activation. That is after the directory has moved the identity, and the new host then signs over whatever
it fetched: a stale host that keeps signing would get commits from after its epoch into every view, under the new key.

So the fetch happens in `submitPlcOperation`, before the operation is published, when the old host still has authority
and `signPlcOperation` has already fenced it. Activation fetches only if the owner published the operation directly.
It then considers only commits whose revision precedes the operation's timestamp, and none if two operations have
followed the old key. A hostile host can backdate a revision, and nothing that the new host can read tells such a commit
from an honest one. Taking it risks P2 and dropping it risks P1. The first version took it unless the owner sent
`skipPreviousHost`, which made the default unsafe. Now activation is refused until the owner imports a new export, or
sends `trustPreviousHost` or `skipPreviousHost`. A `did:web` has no time of the move, so its commits are still fetched.

A host that reports a later head and does not supply it fails the request. One that does not respond is skipped,
because an account must be able to leave a dead host.

A host that sees an account leave fences it and does not deactivate it. Deactivation would hide the commits that the
new host is about to fetch.

## Mistakes found by review and tests

- Activation lifted the fence of a prepared move, but the signed operation stayed valid and could be published later,
  while the host accepted writes. Activation now first publishes an operation that changes nothing, which invalidates it.
- An account that returned to a host where it had never been deactivated skipped the fetch and lost the other host's writes.
- The reader of directory updates waited for each account's lock, so one slow migration delayed every other fence.
- A replicated host checked the administration token again on the leader, whose token can differ.

## A single member on an old disk

[host-restore.md](host-restore.md) has replaced this design.

A disk cannot tell that it is old. Before it serves anything, the host asks its relays for their cursor on its stream
(the standard `getHostStatus`), which is one request however many accounts it has. It refuses subscriptions until then,
because a relay that got `FutureCursor` would reset that cursor. If a relay is ahead, the host fetches the commits after
each of its heads, checks them with its own keys and republishes them at seqs that start from the time in microseconds.
An account whose commits no relay can supply is fenced; the first version only logged it, and would have forked it.

If no relay responds within `--recovery-timeout`, the host starts anyway. Waiting forever would make every restart
depend on a relay. The first version then presumed that its disk was current, and also when one relay agreed and another
was down: it reused seqs, and never looked again. Now any silent relay makes the host skip to seqs from the time in
microseconds, and leaves a durable row. When that relay responds, its heads are compared while the host serves: an
account that has not been written is recovered or fenced as above, and one that has is counted as a fork. The relay's
cursor cannot spare this pass, because the relay usually resumes the stream first. So each restart during a relay's
outage costs one listing of all accounts. If the relay has also repaired the forked account by then, the only evidence
is its subscription's cursor, which lies in the skipped range and is logged.

Accounts, keys, sessions, blobs and statuses from after the backup are not in any
commit, and are lost.

## Clock steps

Revisions never decrease, so one revision from next year blocks a repository for a year. Refusing to sign after a forward
step is safe, but turns a wrong clock into an outage. The host instead keeps signing with a reference time that advances
with the monotonic clock, whenever the wall clock is more than a minute ahead of it. The reference is the directory's
`Date` header, which also covers a clock that was wrong at the start. A reference that is behind only makes revisions
older than they need be. An imported revision more than four minutes ahead is not continued from, since a migration
starts a new epoch in which a lower revision is valid.
