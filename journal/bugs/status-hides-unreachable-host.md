# `mumble status` hid nodes that could not reach a healthy host

## Who found it

An independent, model-run test of operations.

## How it showed

The relay and the view were 20 s behind a host whose proxy had stopped, and the command reported no staleness.

## Cause

Staleness left out failing hosts, because a node cannot tell them from hosts that are down.

## Fix

Relays and indexers export `sync_host_staleness_seconds` for up to 100 failing hosts. `mumble status` counts it, with the cause `hosts`, for each host that it finds ready.

## Options and wrong guesses

Counting every failing host was rejected: one abandoned host would make every node stale for good.

## Cost

One `describeServer` per host and poll while some host fails.

## Test

`TestNodeThatCannotReachAReadyHostIsStale` in `internal/cli/monitor`.
