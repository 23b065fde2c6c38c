# A relay sent no `#sync` for an account that returned from a deletion

**Found by** an independent, model-run test of [jetstream-deletes-account-that-returns.md](jetstream-deletes-account-that-returns.md).

**Symptom.** A host started once on an empty volume. The relay announced its account as deleted and later as active, perhaps with a
`#commit`. A subscriber that had erased the account had no reason to fetch it again.

**Cause.** The relay continued from its own stored head, which its subscribers no longer had.

**Fix.** It takes the host's head and announces it with a `#sync`.

**Cost.** Commits from the time in between are not republished. A view fetches them from the host.

**Test.** `TestRelayAnnouncesTheReturnOfADeletedAccountWithASync`.
