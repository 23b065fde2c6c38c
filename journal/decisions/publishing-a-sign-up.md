# The order of a sign-up's two writes

## Problem

A sign-up writes to two stores: the identity to the directory, and the account to the host's log and archive. The rule for
changes that public data cannot replace is "archived before it is published", and the identity is published first. The fear
was that a machine's loss in between loses something, or blocks the handle.

## What happens

TestSignUpThatALostMachineInterruptedCanBeRepeated fails the archive from the publication on, empties the disk and restores.

- The client got 503, so nothing was confirmed. The invite code is consumed only with the account.
- The handle and the email address are rows of the account's command, so both are free. A second sign-up with them works,
  and the host and a view resolve the handle to the new DID.
- The first identity has no event and no repository, and a view does not show it. Its signing key is lost, and has signed nothing.
  The key that controls it is the host's rotation key, which is archived before any publication.

## Options (reasoned, not built)

| Option | Why not |
|---|---|
| Archive the account first, then publish | A directory outage then leaves an account without an identity, which holds the handle and the invite code although its client got an error. That needs a rollback, and the rollback has the same gap. |
| Archive an intent, publish, create the account, and tombstone the identity of an intent that stays | A restore to a point in time, or of a backup, can land between intent and account. It would then tombstone an identity in use, irrevocably, to remove a harmless one. |
| Archive an intent, and complete it after a restore | The retry of a client that saw an error gets "handle taken", and an account without a password is unreachable. |

So the order stays. Each alternative turns an unused identity into a blocked handle or a real loss.
