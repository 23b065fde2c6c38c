# Removal of a local witness

**Problem.** With `--local-witnesses`, a site that is cut off keeps applying commits, without a time limit. That is right only while every change of an identity
waits for its member. From the other side, that member looks exactly like a dead one. So the site's progress and an unattended removal exclude each other.

| Option | Result |
|---|---|
| A short lease, which a removal waits out | The site stops after seconds, which is the behavior without the flag. |
| A lease of `--dead-member-timeout` | Safe without an operator. But the site stops after 5 minutes, which weakens a promise, and moves fail for as long after a removal. |
| Take a refused connection as proof that the process has ended | A firewall or a proxy refuses too. |
| Remove the member, but keep waiting for it as a witness | It needs a new format of the replicated state, and still an operator to end the wait. |
| The member confirms, or the operator states that it has stopped | Chosen. No promise changes. |

Only the chosen option was built.

A member that merely responds is not safe to remove, because it can be cut off before the entry reaches it. So it confirms first, and gives only ordinary votes until
it has applied an entry of a later term. It keeps that in memory. A new process gives no vote before a leader has confirmed one of its reads, and the leader
confirms none while it attempts the removal.

**Left.** `--stopped` for a member that still runs has the former effect. After a removal that fails, the member answers alone again only from the next term or its next start.
