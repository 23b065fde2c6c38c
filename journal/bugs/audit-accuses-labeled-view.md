# `mumble audit` accused a view with a default labeler

## Found by

An independent, model-run test of the operator's tools.

## How it showed

A faithful view "differed" by a post that its labeler redacts.

## Cause

The audit read feeds as a visitor, to whom the default labelers apply.

## Fix

It sends an empty list of labelers.

## Cost

None.

## Tests

`TestAuditReadsAViewWithoutItsDefaultLabelers`.
