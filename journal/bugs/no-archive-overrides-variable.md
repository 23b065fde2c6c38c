# A leftover no-archive setting silently disabled the archive

Found by an independent, model-run test of the operator's procedures.

## Symptom

With `no-archive: true` in its configuration file and `MUMBLE_ARCHIVE` set, a host archived nothing.

## Cause

`--no-archive` overrode the variable, whichever source had set it.

## Fix

Both together are an error, unless `--no-archive` is on the command line, which prints a message.

## Tests

`TestNoArchiveOverridesAnArchiveOnlyFromTheCommandLine`.
