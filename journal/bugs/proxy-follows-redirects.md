# The host's proxy followed redirects

**Found by:** an independent, model-run test of access control.

**Symptom:** An account whose own service answered 307 read the directory's `/metrics`, and spent the host's quota there, which stopped everyone's
sign-ups.

**Cause:** The proxy used the node's ordinary client, and a configured URL is exempt from the private-address guard.

**Fix:** The proxy follows no redirect, and learns members only of the default view. In every client, a service that the operator did not configure
cannot redirect to one that they did.

**Cost:** A service behind `Atproto-Proxy` must answer at the URL in its DID document.

**Test:** `TestProxiedServiceCannotDirectTheHostElsewhere`, `TestPeerCannotRedirectToAConfiguredService`.
