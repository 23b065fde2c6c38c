# A relay that started empty denied that accounts exist

## Who found it

Independent, model-run tests of operations and of clients.

## How it showed

The relay was ready, and answered `RepoNotFound` for accounts of hosts that it had crawled before.

## Cause

It knew no host, so nothing was unconfirmed. The set of unconfirmed hosts also followed a `requestCrawl` by up to 250 ms.

## Fix

For 10 minutes after a start with an empty disk, an account on a host that is not crawled gives 503. So does one on a host that is crawled but not listed yet. Hosts renew their request; that is a separate change.

## Cost

A new relay says `RepoNotFound` for a host that it will never crawl only after those 10 minutes.

## Test

`TestEmptyRelayDoesNotDenyTheAccountsOfAHostThatItDoesNotCrawlYet` in `internal/relay`.
