# `trace` and `audit` checked only the first node of each service

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Both succeeded while a view's second query node was paused. `trace` failed while only the first member of the directory or a host was.

**Cause.** They took one URL per service from `cluster.json`.

**Fix.** They check every query node, and give the listed members to the failover client. `audit` waited for a paused node without limit, and now fails after 30 s.
Mirrors store no repositories, so `mumble status` covers them.

**Cost.** An audit reads the repository once for each query node.

**Tests.** `TestTraceAndAuditCheckEveryQueryNode`, `TestManifestClientKnowsTheListedMembers`, `TestRequestToAStalledViewTimesOut`.
