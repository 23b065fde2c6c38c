# Fetched commits were outside the memory budget

## Who found it

A model-run reading of the code.

## How it showed

A host could make each repair request hold 64 MiB of commits per repository, for dozens of repositories.

## Cause

The request delivered its answers by their number of operations, not by size, and reserved nothing.

## Fix

Commits beyond 256 KiB of a repository draw on the exports' part of the budget, and an export replaces those that do not fit. A request delivers once it holds 1 MiB, and a relay's queue counts fetched commits by size.

## Cost

A gap of more than a third of `--buffer-bytes` is repaired from an export, or by a `#sync`.

## Test

`TestFetchedCommitsStayWithinTheMemoryBudget` in `internal/sync/reposync`.
