# A host retains the operations that its accounts depend on

**Problem.** A directory without an archive acknowledged a key rotation, lost its disk before any relay had read it, and was restored. The host had discarded the
former key. It went on acknowledging commits that no view could verify, and the next rotation fenced the account. A lost sign-up or move has the same effect.
Nothing told the host: a lost operation is in no list of updates.

**Repair.**

| Option | Result |
|---|---|
| Return to the former key | It silently undoes a rotation that the owner may have made because that key leaked. |
| Sign a new operation for the current key | It covers no sign-up, move or handle, and forks the identity if a view returns the original. |
| Submit the same operation again | Chosen. The other two are the fallbacks, in reverse order, if another operation has taken its position. |

An operation is submitted again only on top of its own predecessor. One that the owner signed could otherwise nullify what the restored directory has accepted since.
A genesis waits for the check of the directory's key: the first draft would have filled an accidental second log with this host's identities, and so hidden it from that check.

**Detection.**

| Option | Result |
|---|---|
| Resolve before every write | A round trip on the main path |
| Look up every retained operation periodically | Requests in proportion to 30 days of sign-ups, without end |
| Only the digest at the host's cursor | It misses an operation that is lost before the next poll, which is the reported case. |
| One lookup after the next poll, and the digest from then on | Chosen |

**Cost.** One more command for each change of an identity. One row of about 700 bytes for 30 days, and one lookup, for each operation. Commits are not affected.
A standard directory has no digest, so a later loss there is repaired only when the account is next reconciled.

**Tests.** `TestHostSubmitsOperationsThatTheDirectoryHasLost`, `TestLostRotationSurvivesAnotherOperationInItsPosition`, `TestNewHostSubmitsALostMove`.
