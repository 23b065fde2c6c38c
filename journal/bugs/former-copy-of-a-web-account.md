# The former copy of a `did:web` account was never erased

**Found by** a model-run reading of the code.

**Symptom.** The old host of a `did:web` kept its repository, email address and password for good. So did the new host of an abandoned move.

**Cause.** The erasure dated a move by the audit log, and skipped identities that have none.

**Fix.** The account's seal dates it, since the fence renews that seal. The host erases the copy if the document still names the recorded
host, and that host shows a revision that is at least as late.

**Rejected.** The 72 hours of a `did:plc`: after them its move is final, while the owner of a hijacked domain can regain it at any time.
Taking the status `deleted` as a confirmation: an outdated document can name a former host that has erased its own copy, and the last one would follow.

**Cost.** The copy stays for 30 days, and until its owner deletes it if the account is deleted on the new host first.

**Tests.** `TestFormerCopyOfAWebAccountIsErased`, `TestAbandonedMoveOfAWebAccountIsErased`. They pass the task a later time; no real process waited 30 days.
