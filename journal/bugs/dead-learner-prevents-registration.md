# A dead learner kept a group from registering in its archive

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A new member had died during `member add`, and stayed a learner. Every voter later restarted with `--archive`, and the group never registered.

**Cause.** The registration waited until every member had announced its archive, learners included.

**Fix.** It ignores a learner that does not respond, since that cannot lead. In exchange, `member add` refuses a node without `--archive` if the leader has one.

**Cost.** None.

**Test.** `TestDeadLearnerDoesNotPreventTheRegistration`.
