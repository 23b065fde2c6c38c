# An account of a deleted network made a name ambiguous

**Found by** an independent, model-run test of operations.

**Symptom.** After `mumble-data` was deleted and the README's commands were repeated, `mumble trace alice` exited with 2.

**Cause.** `accounts.json` then has two signed-in accounts with that handle.

**Fix.** One that its directory does not know is ignored beside one that has the same whole handle there.

**Cost.** None.

**Test.** `TestAccountOfADeletedNetworkDoesNotShadowItsHandle`.
