# `account delete` did not name the hosts that keep a copy

**Found by** a model-run reading, after the same fix of the host's account page.

**Symptom.** After a move, the command reported a deletion, although the former host kept the repository. With `--host`, it did not say that the account stays elsewhere.

**Cause.** It never read the identity's history.

**Fix.** It names the current host and each former one, with the command that erases its copy. If it has no history, it says that such hosts may exist.

**Cost.** One read of the audit log.

**Test.** `TestDeletionNamesTheOtherHostsOfTheAccount`.
