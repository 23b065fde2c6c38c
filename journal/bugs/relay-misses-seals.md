# A relay missed seals, and a restore undid them

## Who found it

Independent, model-run tests of operations (quota, outage) and of synchronization (crash).

## How it showed

After a restore of a host, an account that had signed up was gone, or a replaced password worked again. `pendingGaps` had been 0.

## Cause

The relay's cursor passed seals that it had not stored.

- A seal of an account above the quota was dropped, and nothing asked for it once the account was admitted.
- After `OutdatedCursor`, the next copy of all seals was up to a day away.
- A batch without frames is only in Pebble. A later batch could reach the log first, and its replay moved the cursor past the lost one. Repair markers were lost in the same way.
- Found by reading: `listSeals` stored a later seal while a batch in flight held an earlier one, which then overwrote it. A seal was dropped if the account's `did:web` document was unavailable. A proxy's 404 counted as "this host has no seals". The need for a seal after a change of status was only in memory.

## Fix

- Seals are written to Pebble, in order and with a sync, before the batch that may pass them. So are skipped frames. That also removes the limit of 128 MiB of seals in one batch.
- A batch with frames is appended only after the preceding batch without frames is durable.
- An account that is stored without a seal from the stream has a gap, and every gap is durable.
- Lost events require a new copy of all of the host's seals. That is stored with the cursor, counts as one in `pendingGaps`, and is retried with a backoff instead of after 5 minutes. The key of the last copy has a new prefix, so each host is copied once after an upgrade.

## Options and wrong guesses

Copying all seals after each refused one was rejected: one sign-up above a quota would cost a listing of the whole host.

## Cost

One more fsync for a batch that follows a seal, and two for one that stores cursors after skipped frames. A batch may wait for one fsync of its predecessor. A backfill makes one `listSeals` request per 100 accounts. None of this was measured.

## Test

`TestSealThatAQuotaRefusedIsCopiedOnceItIsLifted`, `TestLogHoldsNoBatchThatFollowsOneWhichACrashCanLose` and `TestLostEventsRequireASealBackfillAcrossACrash` in `internal/relay`; `TestLostEventsOfAHostAreReported` in `internal/sync/reposync`.
