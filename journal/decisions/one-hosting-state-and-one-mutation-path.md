# One hosting state, and one path for changes

**Problem.** Five booleans, two keys and two strings encoded an account's life. `Fenced` had eight assignments, of which one went through the model-checked package, and one error text
covered four situations. Six guards were called at 28 places, beside six update functions, so each endpoint chose its own subset. `updateSeen` lacked the check for a
published move, and several earlier bugs were a missing guard.

**The state.**

| Option | Result |
|---|---|
| Store an enumeration | Members of the previous release re-encode an account in `Apply`, so it needs a format step and two encodings. |
| One enumeration and nothing else | It loses facts. An account can have signed a move, or lost commits, and then depart, and both still decide what may lift its fence. |
| An opaque value with a phase, whose fields only `Transition` sets | Chosen. The phase is derived from the stored flags, both when decoding and after a transition, so the two cannot disagree. |

The model of a move now runs the same transitions. A second test enumerates every state that two keys can reach, and checks for each event that no fence ends without an
activation and that no key is used before it is stored.

**The guards.** A table gives the guards of each route that waives any, and every other route has all of them. Passing options at each call was rejected: the waivers would again be spread over
twenty files. The table shows that nearly every route other than a write of records waives something, mostly because owners must control an inactive or a former copy. That makes
the default strict rather than common, which is the purpose. A file lists every route with its policy, and a new route fails the test until it is added.

A request with several steps passes `Admit` first, and its later steps are not refused as overtaken, since they may follow an effect. `signPlcOperation` had two commands, and checking the expected
version in both would have refused the second. They are now one, which also removed a case of unknown outcome.

**Not done.** A commit's checks stay in the committer, on the state that the commit is built on. Sign-up, recovery and garbage collection call the committer directly, because they have no request
to guard or no existing account. They still wait for the archive by default.

**Tests.** `TestEveryReachableTransitionKeepsTheInvariants`, `TestEveryRouteHasTheListedPolicy`, `TestRouteWithoutAPolicyHasEveryGuard`.
