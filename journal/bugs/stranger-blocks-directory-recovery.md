# A stranger blocks or weakens a directory's recovery

## Found by

The journal recorded the first case. Independent, model-run tests of recorded limits and of access showed all three.

## Symptom

A relay that anyone had run once kept a rebooted directory unavailable. One client took all 64 registrations, so that a restore
did not wait for the real relay. Sixty connections that read nothing kept the directory from reading a relay's copy.

## Cause

Every registered copy was awaited without limit, registrations were a fixed pool, and a relay held one of two slots while it wrote
a page.

## Fix

After a reboot, a relay that registered itself is awaited for 30 s without progress. A configured one is always awaited, and so is
every one after a restore or rebuild. Registrations have only the rate limit of an address, and their check reads one header, so
they need no shared slots. A relay releases its slot before it writes.

## Alternatives and mistakes

Any fixed number of registrations can be filled. Expiring those that are not renewed would drop exactly the stopped relay that a
restore must wait for.

## Cost

If the disks really were old and a self-registered relay stays away for 30 s, the log can fork. That relay then [submits its
operations again](restored-directory-loses-identities.md). The signed list names at most 1,024 copies. After a restore, strangers'
dead registrations need `log-copy remove` or `--relay`.

## Tests

`TestRebootWaitsWithoutLimitOnlyForConfiguredRelays`, `TestRegistrationsDoNotExcludeALaterRelay`,
`TestUnreadPagesOfACopyExcludeNoReader`
