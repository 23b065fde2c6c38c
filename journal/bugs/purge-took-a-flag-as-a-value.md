# A missing value canceled `--dry-run`

Found by an independent, model-run test of the fixes of purges.

## Symptom

`delete-account --created-after 2h --yes --reason $UNSET --dry-run` deleted the accounts, with the reason `--dry-run`.

## Cause

The shell drops an unquoted empty variable, and the parser takes the next word as the value.

## Fix

The commands of a purge refuse a value that starts with `--`. A single `--takedown-ref` is exempt, so that a takedown with such a reference can be reversed.
The first fix also exempted a repeated one, and a second independent test deleted accounts with `--takedown-ref wave --takedown-ref $UNSET --dry-run --yes`.

A later independent, model-run test found that `-dry-run`, which the parser also accepts, was still taken as a value. One hyphen before the name of a flag is now refused too.

## Cost

A reason, a reference or a pattern cannot start with two hyphens. A pattern can escape the first.

## Tests

`TestPurgeRefusesAFlagAsTheValueOfAnother`, `TestMissingValueCancelsNoSpellingOfDryRun`.
