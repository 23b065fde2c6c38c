# A departed copy is never public

**Problem.** A former host hid its copy only when the mover called `deactivateAccount` there. After a move from a backup, or one that the browser finished with
"Reactivate", it served the records to anyone, also after their deletion at the new host. It stayed readable on purpose, so that the new host could fetch the last commits.

**Options.**

| Option | Result |
|---|---|
| Have every mover deactivate the copy | A recovery has no session there, and other tools do what they like. |
| Poll the new host, and hide the copy once that is active or deleted | A timer, a list of departed accounts, and a leak for as long as the new host is silent |
| Set `Deactivated` at the departure | A mover reads that flag as the owner's choice, and would leave the account hidden at the new host. |
| Derive the public status from the departure, and let the new host authenticate | Chosen. It needs no write, so it also hides the copies that earlier releases left. |

The new host signs a service token with the key that the identity now names, which the former host has already stored. The token is in a header of its own, because the reference PDS
refuses an `Authorization` header that is not its session. Its method is one for which `getServiceAuth` issues nothing.

**Cost.** A new host of the previous release sends no token, so after a move that the owner published directly it needs an import. A `did:web` whose former document comes from
a cache is hidden, and not only fenced, until the current one is back.

**Test.** `TestDepartedCopyIsReadableOnlyByItsOwnerAndItsNewHost`.
