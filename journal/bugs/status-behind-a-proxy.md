# `mumble status` listed a proxy as a member, and printed its error page

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With the URL of a group's proxy, the table had four rows for three members. If the node was down, its state was the proxy's HTML.

**Cause.** Discovery kept the given URL beside the members. The XRPC client quoted any error body that was not JSON.

**Fix.** A URL that is no member's is dropped, unless only it serves the metrics. The client replaces an HTML body with the status, for every command.

**Cost.** Up to one more read of `/metrics` for each member.

**Tests.** `TestProxyOfAGroupIsNotListedAsAMember`, `TestErrorPageOfAProxyIsNotANodesState`.
