# A removal right after a failure left a group without a majority

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** One of three members was killed, and another removed within 2 s. The group then served nothing. `member add` of another group's
member, or of a second URL of a member, never returned, and left a learner.

**Cause.** A member counted as responsive if it had been heard within a timeout. An addition compared only the format.

**Fix.** Before a removal, the leader asks each remaining voter for its status. An addition compares the group ID and the member's own URL.

**Cost.** One round trip for each removal. A member that fails between its answer and the commit still stops the group until it returns, as it would just after it.

**Tests.** `TestRemovalRightAfterAFailureKeepsAMajority`, `TestMemberOfAnotherGroupOrAnAliasIsNotAdded`.
