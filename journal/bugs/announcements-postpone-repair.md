# A lying relay postponed a repair without limit

## Who found it

An independent, model-run test of synchronization.

## How it showed

A relay announced 1,000 forged commits, served each request slowly, and withheld a delete. The repair waited for all of them.

## Cause

A deferred frame counted as waiting for this node, however long its relay took to serve it.

## Fix

An account's announced frames are dropped when a run of them was useless and the relay has sent invalid data. They are also dropped after 90 s if either holds, or once the relay's requests have been overdue for 90 s since their announcement. A request is overdue after a second plus its size at 1 MiB/s.

## Options and wrong guesses

A plain limit on a frame's age was rejected: a purge can keep frames waiting for this node for longer.

## Cost

A backlog behind a relay that is slower than that is fetched from the hosts.

## Test

`TestAnnouncedForgeriesCannotPostponeARepair` in `internal/sync/reposync`.
