# A recovery left a thief's key in control

## Found by

An independent, model-run test of the clients.

## How it showed

A recovery followed the operation that had put a thief's key first, and the thief nullified it. A recovery to the account's own
host reported success and did nothing. A second device reinstated a key that had been replaced, and no command warned that a copy
of the key had removed it.

## Cause

A key counted as the owner's if the identity had ever listed it, and a recovery followed the newest operation that listed it at
any rank. The warning trusted every operation that a stored key had signed.

## Fix

`findRecoveryBase` asks the chain's own rules which predecessors the key can follow, and goes back past each operation that put
another key above it. A key with no such predecessor is never selected. A recovery to the current host fails while the key is
demoted, and otherwise says that it imported nothing. The warning looks at ranks only, and says whether the key can undo the
change.

## Attempts and wrong guesses

Comparing ranks is too weak for the recovery: a host can replace a higher key with the thief's, which leaves the owner's rank
unchanged. The sets of higher keys are compared.

## Cost

`account export-key` fails instead of printing a key that has been replaced.

## Tests

`TestRecoveryNullifiesAnOutrankingKey`, `TestRecoveryToTheCurrentHostFailsWhileTheKeyIsRemoved`,
`TestReplacedRotationKeyIsReportedAndNeverReinstated`.
