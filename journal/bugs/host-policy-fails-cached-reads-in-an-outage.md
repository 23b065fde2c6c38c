# Cached reads of an absent account fail in an outage, once a view has had a host policy

Found by an independent, model-run test of a fix. It is open.

## Symptom

After any `ban-host` or `declare-host-gone`, a cached feed that quotes an absent account gives 503 while the view's only partition is down. 2ed7ce04 served it.

## Cause

Reversing such a policy makes absent accounts unknown again, so their cells now expire after a second. An expired one is kept only in a snapshot that knows of the outage, and no batch makes such a snapshot while every partition is down.

## Why the earlier fix stays

Without it, a view reports accounts that exist as not found, until it restarts. That wrong answer is worse than a refusal in an outage.
Publishing a snapshot when a feed is overdue would also expire the cells of unconfirmed accounts, and still refuse reads for the first second. The untried fix is to announce a reversed policy in the change feed, so that no absence needs to expire.

## Tests

`test/knownissues/views/host_policy_fails_cached_reads_in_outage.py` is expected to fail.
