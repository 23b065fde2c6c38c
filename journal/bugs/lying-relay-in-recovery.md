# A lying relay fenced accounts, or returned an old seal

**Found by** independent, model-run tests of operator procedures and of the recorded limits.

**Symptom.** One relay claimed a later revision of each account, and a rebooted host refused all their writes. Another returned an
earlier seal in a restore, which brought back a replaced password and undid a takedown.

**Cause.** A bare revision counted as proof of lost commits. A status that no seal confirmed was only logged.

**Fix.** A claim only says what to look for. An account is fenced for a seal, a signed head, or a signed commit in the stream.
A host whose state is old does not start while a relay reports an account as inactive and no relay returns that seal.

**Mistake.** A model-run test of the fix found that an account which had left during the outage, and was inactive on its new host,
kept the restored host from starting. The check now asks the directory first (`TestRestoreIgnoresTheStatusOfAnAccountThatLeftMeanwhile`).

**Still open.** If every relay withholds a seal, and says nothing that contradicts an earlier one, the host cannot know of it: that is
the same input as if the change had never reached them. One honest relay is enough.

**Cost.** Commits that only a standard relay knew of, and no longer retains, no longer fence the account, and are only logged.
[They do again after a restore](restore-forks-below-unsigned-revision.md).

**Tests.** `TestUnsignedClaimOfARelayFencesNoAccount`, `TestRestoredHostRefusesASealThatItsRelayContradicts`. Expected to fail:
`TestKnownIssueOnlyRelayCanWithholdAPasswordChange`.
