# `mumble admin subscribers` showed the connections of one member

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Of three subscribers at three members, it listed one.

**Cause.** Each member serves its own subscriptions, and the command asked only `--url`.

**Fix.** It asks every member. If one does not answer, it prints the rest, names that member, and exits with 1.

**Cost.** The operator must reach the members' URLs, or gets that error.

**Tests.** `TestSubscribersOfAllMembersAreListed`.
