# A test posted before its relay had subscribed

**Found by** one failure of `TestActivationAdoptsTheCommitsThatARelayAcceptedBeforeTheMove` in a loaded run of the suite.

**Symptom.** The relay's stream delivered nothing for seconds. It fetched an export, and so lacked the commit that the activation asked it for.

**Cause.** A relay's first subscription starts at the live end, and runs beside its backfill. The test took the backfilled head as proof of a subscription, and posted in between. The audit found the commit, but a standard host has only an export to offer. Two processes that repeated the test for 11 minutes had no failure; with the subscription delayed by 1 s it failed in two of two runs, with the same symptoms.

**Fix.** The product is right: the relay reaches the head, and the activation refuses instead of losing the commit. The test now waits until the host has sent a frame, and passes with the delay.

**Tests.** That test.
