# The old host acknowledged writes after a published move

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** After a move that the owner published directly, the old host accepted writes until its next poll: 0.8 s, or a minute
for a `did:web`. The activation succeeded without them.

**Cause.** Nothing told the old host, and the new host dropped commits dated after the move without a word.

**Fix.** The activation calls `refreshIdentity` on the old host, which fences it, and then compares heads. Any further commit gives
`RepoBehind`. The owner imports a new export to keep such commits, or sends an option to give them up.

**Left.** The old host still acknowledges writes between the publication and its poll or the activation. Refusing those would need
a read of the directory for every write. They are no longer lost silently. A `did:web`
[now has that read](former-host-acknowledges-web-writes.md). A lease from the directory would not do either, because an
owner's operation cannot wait for it, and both would stop all writes while the directory is down.
`TestKnownIssueOldHostAcknowledgesAWriteBeforeItLearnsOfAMove` is expected to fail.

**Cost.** A former host that keeps signing commits forces the owner to send `skipPreviousHost` or `trustPreviousHost`.

**Test.** `TestActivationStopsThePreviousHostAndReportsItsLaterWrites`.
