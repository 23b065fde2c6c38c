# Cached reads of an absent account failed in an outage, once a view had had a host policy

Found by an independent, model-run test of a fix.

## Symptom

After any `ban-host` or `declare-host-gone`, a cached feed that quotes an absent account gave 503 while the view's only partition was down. 2ed7ce04 served it.

## Cause

Reversing such a policy makes absent accounts unknown again, so their cells expired after a second. An expired one was kept only in a snapshot that knew of the outage, and no batch makes such a snapshot while every partition is down.

## Fix

Such a result carries a digest of the partition's set of unconfirmed accounts, and each batch of the feed carries the present digest. An absence does not expire while the two are equal. After a change of the set, it is loaded again once.

Publishing a snapshot when a feed is overdue would still have refused reads for the first second. A flag for a recent reversal needs a margin for retained states and lagging members, and the digest needs none.

## Cost

Six bytes in each batch of the feed. The digest fits the padding of a cell's header, and absent accounts are no longer loaded once a second. With an indexer of an earlier release they still are.

## Test

`TestHostPolicyDoesNotExpireACachedAbsence`. `TestReversedHostPolicyMakesUnfetchedAccountsUnknownAgain` shows that a reversal still arrives.
