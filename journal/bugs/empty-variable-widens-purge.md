# An empty variable dropped a purge's condition

Found by an independent, model-run test of moderation.

## Symptom

`MUMBLE_SIGNUP_NETWORK= mumble admin delete-account --created-after 2h --yes` deleted every account of those hours.

## Cause

The flag library skips an empty variable of a list, so the flag counted as unset. An empty `MUMBLE_DRY_RUN` read as false.

## Fix

Every subcommand of `mumble admin` refuses an empty variable of any of its own flags. Daemons still accept one, because an empty list of relays is meaningful.

## Tests

`TestPurgeRefusesEveryEmptyVariable` enumerates the flags.
