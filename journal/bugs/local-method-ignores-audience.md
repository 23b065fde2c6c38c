# Locally served methods ignored the audience of an `rpc:` scope

**Found by:** an independent, model-run test of access control.

**Symptom:** A client that was granted `muteActor` at the default view made the host send a service token and the muted lists to its own service.

**Cause:** The scope was checked against the default view, because the host serves the method itself, but the lookup of the handle went to the service
in `Atproto-Proxy`.

**Fix:** Before the host signs a token for any call, it checks the request's method against the service that is called.

**Cost:** One more decoding of the token for a proxied OAuth request.

**Test:** `TestLocalMethodCallsOnlyTheGrantedService`.
