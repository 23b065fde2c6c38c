# A restore missed events in a relay's socket

**Found by** an independent, model-run test of operator procedures.

**Symptom.** A relay was paused while the host acknowledged posts, and resumed during the restore. In about half of the rounds the
host became ready without the posts, which the relay then published.

**Cause.** The relay answered `getHostStatus` before it had read its old subscription, so nothing was pending yet.

**Fix.** A recovering host refuses subscriptions, so a relay that reports one is reading a former process. The host waits until
that subscription ends, which a Mumble relay confirms for the parameter `drain`. Any other relay must report the same seq for 2 s.

**Rejected.** Waiting only for the end would never finish with a standard relay, which stays `active`.

**Cost.** Up to 2 s more after a reboot or a restore.

**Test.** `TestRestoredHostWaitsForARelayThatStillReadsTheFormerStream`.
