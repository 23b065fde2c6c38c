# A repeated `post` was saved twice, and a second one was dropped silently

## Found by

The journal had recorded two of the cases, and an independent, model-run test of the clients found the others.

## How it showed

After SIGKILL, a concurrent command, a sign-in or a move, repeating an unconfirmed `post` saved it twice. A deliberate second post
with the same text printed the first one's URI.

## Cause

The record key was stored only after a failure, and each command replaced the whole list of keys with its own copy.

## Fix

The key is added to the list before the request is sent, and removed once the outcome is known or the record is deleted. The
command line changes the list under the lock of `accounts.json`, through `Options.UpdateUnconfirmedWrites`. A sign-in and a move
keep it. The client cannot tell a repetition from a second post, so it reports `WasSavedEarlier`, and the command says that
nothing was added.

## Attempts and wrong guesses

An independent, model-run test of this fix found two regressions. Eight concurrent commands with one text made two posts, because
each took another's stored key for a killed command's; they now take turns under a file lock
(`TestConcurrentPostsWithOneTextAreAllPublished`). A follow after an unconfirmed one that another device had undone wrote nothing,
because the host recognized the request; the client now checks that the record exists
(`TestLikeAfterAnUnconfirmedOneThatWasUndoneIsWritten`).

## Cost

Two more synchronous writes of `accounts.json` for each created record.

## Tests

`TestKeyOfAPostOutlivesAKillALoginAndAMove`.
