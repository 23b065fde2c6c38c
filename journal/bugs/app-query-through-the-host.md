# `QueryView` got 501 for an app's query

**Found by** an independent, model-run test of the clients.

**Symptom.** Without `Options.ViewURL`, `social.mumble.poll.getResults` gave `MethodNotImplemented`.

**Cause.** A host forwarded only two namespaces without `Atproto-Proxy`, and the client does not know the DID of the host's view.

**Fix.** `QueryView` sends `Mumble-Proxy: view`, which selects that view. `Atproto-Proxy` with its DID could already reach the same methods.

**Rejected.** Forwarding every unknown method: an operator's request to a node of the wrong role would get 401 instead of 501.

**Cost.** One header. A host of an earlier release still answers 501.

**Test.** `TestQueryViewReachesAnAppsQueryThroughTheHost`.
