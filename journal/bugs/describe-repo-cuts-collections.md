# describeRepo cut its list of collections silently

Found by an independent, model-run test of the operator's tools.

## Symptom

An account with over 10,000 collections seemed to have no posts.

## Cause

The scan stopped at a limit that no page stated.

## Fix

The response is marked, and the manual has the limit. A refusal would also withhold the account's handle and document.

## Tests

`TestDescribeRepoMarksAListOfCollectionsThatItHasCut`.
