# `Mumble-Members` was trusted too far

**Found by:** independent, model-run tests of synchronization, the operator's tools and access control.

**Symptom:** A former host kept serving a `did:web` document after the domain had moved, so its commits were shown. After a restore as a single node,
another host at a former member's URL made relays and views mark every account as deleted. Changing lists of 60 KB delayed a view's commits by
seconds.

**Cause:** A list, once learned, was never checked against the service's own URL, applied to every path, had no size limit, and was written to disk
under the mutex that every request takes.

**Fix:** `/.well-known/` requests go only to their own URL and teach nothing. Members send `Mumble-Service` with the public URL and the group's ID. A
client remembers the value from the service's own URL, discards a response that shares neither name, and sends it with each request to a member, which
refuses with 421 before executing anything. The own URL is asked again once a minute; if it is ready and names no members, they are forgotten. That
also ends a former member's deliberate imitation, unless the own URL is down. Lists are bounded, a full table evicts, and the file is written outside
the mutex, at most once in 5 s after a burst of 16.

**Rejected or failed:** Comparing lists for an overlap accepts another group that reuses two URLs. The public URL alone fails for a directory whose
members each have their own, and the group's ID alone for a restored group.

**Cost:** Two headers, and one request a minute for a replicated service whose own URL is not otherwise used. A service of an earlier release sends no
names, so only the periodic check protects its clients.

**Test:** `TestWellKnownDocumentComesFromItsOwnURL`, `TestResponseOfAnotherServiceIsDiscarded`, `TestWriteForAnotherServiceIsNotExecuted`,
`TestMembersAreForgottenOnceTheServiceNamesNone`, `TestMemberTableIsBounded`.
