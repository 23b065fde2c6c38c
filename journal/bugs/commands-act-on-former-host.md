# A second device changed only the former host's copy

## Found by

An independent, model-run test of the clients.

## How it showed

After a move, `account change-password` and `account delete` on another device reported success, and the account was unchanged.

## Cause

A former host accepts those methods for its copy, and the stored session named it.

## Fix

Those commands and `account apps` compare the session's host with the directory first.

## Cost

One request to the directory. If that is silent for 10 s, the command warns and goes on.

## Tests

`TestCommandsDoNotActOnTheCopyOfAFormerHost`.
