# The dashboard counted a host's hang as staleness, and named the host by an unknown URL

## Found by

An independent, model-run test of the dashboard in Chromium.

## How it showed

When a paused host continued, healthy nodes were stale for one update, in 3 of 11 attempts. Their state named the host's public URL, which the page shows nowhere else.

## Cause

A host's uptime counted from the last poll that had found it unready. The next poll's request can wait for the host for up to 2 s more,
while the other nodes report its outage at once.

## Fix

The uptime counts from the answer of the first poll that finds the host ready again. The state names the host's ready members after its URL.

A hang that ends before any poll times out still counts. Taking a slow answer for a hang would hide the staleness behind a host that is always slow.

## Cost

A node that stays stale after a host's return is reported up to one poll later.

## Tests

`TestHungHostCausesStalenessOnlyAfterItsReturn`, `TestStaleNodeNamesTheMembersOfItsHost`, and for the rest `TestKnownIssueBriefHangOfAHostMakesOtherNodesStale`.
