# Nodes stayed with a stopped member behind a reverse proxy

**Found by:** an independent, model-run test of the operator's tools.

**Symptom:** With each member behind `deploy/nginx.conf` and the leader killed, sign-ups failed and a view kept showing a deleted account, for as long
as that member was down.

**Cause:** `netclient` took only a transport error or status 503 for a failed member. nginx answers 502 in the member's place.

**Fix:** A status of 502 or above without `Mumble-Members` is a proxy's, and counts as a failure, also in health probes. A read moves to another
member. A write returns the error, because the member may have executed it, and later requests go elsewhere. A member's own 502, such as
`OutcomeUnknown`, has the header and changes nothing.

**Cost:** None measured.

**Test:** `TestProxyErrorIsAFailedMember`.
