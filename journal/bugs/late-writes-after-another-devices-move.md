# `--late-writes keep` overwrote an account that another device had moved

## Found by

An independent, model-run test of the clients.

## How it showed

One device's fence failed, and another completed the move. The first then advised `--late-writes keep`, which removed the posts made on the new host and reactivated the account.

## Cause

`copyLateWrites` assumed that a move which the directory shows is this device's, and not yet activated.

## Fix

It copies nothing once the account has arrived. The command ends by signing in to the new host.

## Cost

Two more requests in a move from a host without a fence.

## Tests

`TestLateWritesDoNotReplaceTheAccountThatAnotherDeviceHasMoved`.
