# A restarted relay did not look for a host's members again

**Found by** an independent, model-run test of the fixes of replication.

**Symptom.** A relay had learned a host's members from another relay. After a restart, it received no commit of that host while the member at the public URL was down.

**Cause.** Such members are not stored, and the relay skipped discovery for a host whose listing it had stored.

**Fix.** It runs discovery for every `--host` that is not banned, has no known members and does not answer.

**Cost.** One probe of each such host per start. While it is down, up to four requests to other relays per attempt, with backoff to 30 s.

**Test.** `TestRestartedRelayLearnsTheMembersOfAHostAgain`.
