# Suspected bugs of restores

Model-run tests had left these leads without a reproduction.

| Lead | Result |
|---|---|
| Accounts do not converge after restores with relays down | [Fixed](../bugs/placeholder-supersedes-late-repository.md) |
| An older export is imported before a restore | [Fixed](../bugs/restore-undoes-older-import.md) |
| A host whose key no seal has exports an outdated head | [Fixed](../bugs/restore-around-key-rotation.md) where the key can be derived |
| Skipped frames that a pending key has signed are ignored | By reading only: the command that first signs with a key also seals it as current, in an earlier event, and a relay stores seals before frames. |
| A restored `#account` has a revision below a `#sync` | By reading only: it names the head before its own change, and Mumble's consumers confirm each status with the host. The views of three random histories converged. |
| A false loss error with a late relay | Not reproduced. By reading, an earlier release or a restart hides that relay's former cursor. The error says only that writes may be lost, and signing heads again changes no record. |
| An arrival in format 2 is restored as desynchronized | [Fixed](../bugs/backup-before-an-import.md) where the relay retains the whole history |
