# A node's first administration token survived every rotation

Found by an independent, model-run test of the operator's procedures.

## Symptom

After a single host had become a group, its earlier token stayed valid at that member for good.

## Cause

It was kept in `admin-token.own` for the sake of scripts, and no procedure removed that file.

## Fix

A member accepts only the tokens of its group's secrets. The file is ignored.

## Cost

Scripts need the new token after a node has joined a group.

## Tests

`TestOnlyTheTokenOfTheCurrentGroupSecretIsValid`.
