# A list of email patterns or references selected nothing

Found by an independent, model-run test of the fixes of purges. No release had this bug, except for `|`.

## Symptom

`MUMBLE_EMAIL_PATTERN='*@a.test,*@b.test' mumble admin takedown` changed no account, and exited with 0. So did `--takedown-ref a,b` and the pattern `a*|b*`.

## Cause

The fix for a reference with a comma stopped splitting the values of both flags. `|` was literal text.

## Fix

Email patterns are split again; `?` matches a comma. A reference with a comma that selects nothing is an error, and so is an unescaped `|`.

## Cost

Repeating the finished reversal of a purge whose reference has a comma exits with 1.

## Tests

`TestListOfAlternativesIsAppliedOrRefused`.
