# A search showed a part of a reactivated account

Found by an independent, model-run test of a view's queries.

## How it showed

An account was reactivated between two windows of one page. The page had its older match with the current `repoRev`, and no page had the newer one.

## Cause

A window was brought up to the read's snapshot with the records of the changes in between. A change that reveals an account has no records.

## Fix

The read searches again, once. An account that is revealed after that is omitted entirely, and the response is marked. See [the decision](../decisions/search-windows.md).

## Test

`TestSearchHasAllMatchesOfItsLastSnapshot`, `TestSearchOmitsAndMarksAnAccountThatKeepsBeingRevealed`.
