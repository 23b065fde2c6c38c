# A dozen slow exports froze a view

## Who found it

An independent, model-run test of synchronization.

## How it showed

Hosts that trickled unordered exports held the whole ingestion budget. The view applied no commit, and stayed ready.

## Cause

Each host was its own tenant of the budget, so enough of them left nothing for the relay's stream. By reading, 200 slow hosts could also hold all 1,024 repair requests.

## Fix

All exports are one tenant, and so take at most a third of `--buffer-bytes`. An export that needs memory cancels the largest one that another host has held for over 10 s. Records that are only kept in case they are repeated take at most an eighth. A host that is not failing can always have one request.

## Cost

Unordered exports share what one host could take before, and a slow one can be canceled and repeated when that is full.

## Test

`TestSlowExportsLeaveMemoryToStreamsAndToOtherExports` in `internal/sync/reposync`.
