# A replaced rotation key cannot undo its replacement

## Found by

An independent, model-run test of the clients.

## How it showed

The manual gave a replaced key 72 hours to undo `account rotate-key --rotation-key`. The directory refused that.

## Cause

In `did:plc`, an operation is nullified only by a key that outranks its signer in its predecessor. The replaced key is the signer.

## Fix

The manual was wrong, and is corrected. A recovery with such a key now fails before it sends anything, and names the reason.

## Attempts and wrong guesses

The promise could be kept by letting the host sign the replacement. But a key is usually replaced because it has leaked, and its
thief could then take the account for three more days. It would also make the replacement depend on the host.

An independent, model-run check of this entry found a second way, with two operations: the old key adds the new one below itself,
and the new key then removes the old. The old key can nullify the second. It has the same flaw for a leaked key, so the promise is
withdrawn by choice for that form, and is impossible only for a single operation. No form gives both: the directory cannot tell the owner
of the replaced key from its thief.

## Cost

None.

## Tests

`TestReplacedRotationKeyIsReportedAndNeverReinstated`. Expected to fail: `TestKnownIssueReplacedRotationKeyCannotUndoItsReplacement`.
