# A repeated flag kept only its last value

Found by an independent, model-run test of moderation.

## Symptom

`takedown --from-file A --from-file B` took down only the accounts of B, with exit status 0.

## Cause

The flag library lets a repetition replace a single value.

## Fix

`--from-file` is a list. Every other single-valued flag of the user's and the operator's commands refuses a repetition. Daemons and benchmarks keep the override, on which launchers rely.

## Tests

`TestRepeatedFlagIsAUnionOrAnError`.
