# Hosts of `did:web` accounts were forgotten, and moves were not noticed

## Who found it

Independent, model-run tests of synchronization and of operations. A check of clients' histories then showed a view that went back to a former document after a crash.

## How it showed

An empty, restored or failed-over view never asked a host that has only `did:web` accounts. A move to a host that the relay does not crawl was never noticed.

## Cause

Only the local identity mirror knew a `did:web` and its host. It is not replicated, backed up or synced for such a change. A document was fetched only when an event arrived.

## Fix

The checkpoint has the identity of each stored `did:web` account, and an engine restores its mirror from that. A view also audits the hosts that its relays list, and waits for those lists before it is first ready.
The document of each stored account is fetched every 30 s, at up to 100 a second. For data of an earlier release, every host that was ever listed is audited after the first start.

## Cost

One request per `did:web` account every 30 s from each relay and partition, and one `listHosts` per relay and minute. `listHosts` has a new field, `url`. A move without an event is noticed only at the next fetch.

## Test

`TestEmptyViewFetchesAHostThatOnlyARelayNames`, `TestEngineWithAnotherReplicaAuditsStoredWebAccounts` and `TestMoveOfAWebAccountIsNoticedWithoutAnEvent` in `internal/sync/reposync`.
