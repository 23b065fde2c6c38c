# Changes of status kept a new view from serving

## Who found it

An independent, model-run test of synchronization.

## How it showed

Large accounts that kept deactivating and reactivating left `/readyz` at 503.

## Cause

A partition is published only while it has no job, and each change of status starts one.

## Fix

The session holds back the engine's batches until the jobs have finished, before it builds the lists and before it publishes.

## Cost

Ingestion of a partition that nobody reads yet pauses for those jobs. No command has changed.

## Test

`TestChangesOfStatusDoNotKeepANewPartitionFromServing` in `internal/view/indexer`.
