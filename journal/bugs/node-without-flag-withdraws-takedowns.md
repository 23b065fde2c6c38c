# A query node without `--default-labeler` lifted the other nodes' takedowns

Found by an independent, model-run test of clients.

## Symptom

During a rolling change of the flag, the nodes that had it served taken-down posts for up to 5 s.

## Cause

A starting node withdrew the takedowns of every labeler that it lacked, and the others sent them again at their next poll.

## Fix

Each node claims its default labelers at each partition every 0.5 s. The leader refuses a withdrawal within 3 s of a claim, and the other
node repeats it in the background.

## Cost

Two small calls a second for each node and partition. Removing the flag takes effect 3 s later. Nodes of earlier releases claim nothing.

## Tests

`TestNodeWithoutADefaultLabelerWithdrawsNoTakedownOfAnotherNode`
