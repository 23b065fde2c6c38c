# The merge of seals kept a password that a revoked one had set

**Found by** independent, model-run tests of the fixes of restores. Each broke the special case that the previous fix had added.

**Symptom.** A reset through an address that a replaced password had set survived, if an administrator had also reset the password. A valid activation was undone
by a later invalid reset, and an administrator's by a lost password change. A review then found that a signed-out session could leave an app password behind.

**Cause.** A seal listed which fields had changed, but not in which order, or with which credential.

**Fix.** The merge orders the changes of all histories by time:

1. A password, app password or session that any history has replaced or revoked is invalid.
2. A password, email address, app password or activation applies only if its credential was valid at that time. A seal logs these with a digest of the credential, and the merge replays the joined logs.
3. Any other field has its last assigned value.
4. A deleted account [stays deleted](activation-undoes-late-deletion.md), unless its identity has since moved to this host.

A model executes the same requests on one account. 30,000 random trees of up to 12 histories matched it. They found one mistake: a second sign-out of a session hid the first.

**Cost.** After a reset through a replaced address, neither the old nor the new password works, and the owner resets it through the valid address. An invalid change of the address
does not clear it, so that this remains possible. With three histories, a credential that one merge has discarded does not return if the third makes it valid.
After 128 logged changes, one that needs the password gets 503 until the relay is back. Resets still work.

The merge cannot undo what a replaced password has published or erased meanwhile: records, changes of the identity, or a deletion.

**Tests.** `TestMergeMatchesModel`, `TestMergeDiscardsAResetThroughAnAddressThatItDiscards`, `TestMergeKeepsAnActivationBeforeAResetThroughAFormerAddress`,
`TestMergeKeepsAnAdministratorsActivation`, `TestMergeRevokesAnAppPasswordOfAnEndedSession`, `TestLegacyInterimIsMerged`.
