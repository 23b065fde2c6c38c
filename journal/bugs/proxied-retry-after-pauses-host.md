# A feed generator's 429 paused all anonymous reads through a host

**Found by:** an independent, model-run test of the fixes of transport and access.

**Symptom:** After one anonymous `getFeed` whose generator answered 429 with `Retry-After: 300`, the host refused every anonymous read of its view,
and its lookups of handles, for 5 minutes.

**Cause:** A regression of `missing-retry-after.md`. The view now passed the header on, and the host's client took it for a limit on the whole view.

**Fix:** Proxied requests neither start nor obey that pause. The header goes to the one client.

**Cost:** None.

**Test:** `TestProxiedRetryAfterPausesNoOtherClient`.
