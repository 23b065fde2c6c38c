# A read with a minimum revision gave 401 or an empty timeline

Found by an independent, model-run test of clients, and an earlier entry of this journal, and reproduced by an independent,
model-run test.

## Symptom

20 to 34% of new accounts got 401 for their first timeline. After a reinstatement, a read with the head of the host omitted the
posts of the account.

## Cause

A token was refused if the view had no repository of its issuer, although the directory had the identity. A change of status has
no revision.

## Fix

If the directory has the issuer, the read waits for its repository, and then gives 412 or 503. If a minimum revision is met by an
inactive account, the query node asks its host for the status, and waits if that is active.

## Alternatives and limits

Waiting out the timeout for every inactive account would delay each read of a deactivated user, and prove nothing. If the host
does not answer, the stored status holds.

## Cost

One call to the partition's leader for a token of an unknown issuer. One request to the host, of at most 500 ms, for each read
whose minimum revision names an inactive account.

## Tests

`TestTokenOfAnAccountThatIsNotFetchedYetWaits`, `TestMinRevWaitsForAReactivation`.
