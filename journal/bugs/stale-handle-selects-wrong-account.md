# A stored handle selected another account

## Found by

An independent, model-run test of the clients.

## How it showed

The owner renamed carol to caroline in an app, and created a new carol. `account delete carol...` then erased caroline, with exit
status 0.

## Cause

`accounts.json` keeps the handle of the last sign-in, and the first entry with that handle won.

## Fix

`FindStoredAccount` asks the directory for the current handle of each candidate before it selects one, and stores what it learns.
`--account`, `login`, `follow`, `trace` and `audit` share it. If the directory is silent, a command uses the stored handles,
except `account delete`, which asks for the DID.

## Attempts and wrong guesses

Refusing two equal handles is not enough: a single stale entry also matches. The directory alone is not enough either, because the
document of a deleted account keeps its handle. Among equal handles, the one account that is signed in wins.

An independent, model-run test of this fix found that the signed-in account also won among different handles with one first label,
so `account delete alice` erased the wrong one. That is ambiguous again (`TestNameOfTwoAccountsSelectsNeither`).

## Cost

One request to the directory for a command that names an account by handle, and up to 2 s while the directory is down.

## Tests

`TestFormerHandleDoesNotSelectTheRenamedAccount`, `TestOnlyDeletionNeedsTheDirectoryToConfirmAHandle`.
