# Recovering a directory from copies of its log

## Problem

A directory restored from a backup that lacked one sign-up stopped every relay and view for good, while `/readyz` gave 200. The mirrors were right
to stop, but nobody kept the lost operations in a form that the directory could trust. Operations are signed by their accounts, but their order and
timestamps are not, and both decide which recovery wins.

## What is signed

| Option | Verdict |
|---|---|
| A signature on each entry | Proves no completeness, and costs a verification per entry. Reasoned only. |
| A Merkle tree over the export lines | A partition reads only its slots, so it could check a root only with a proof per entry, and could never tell that an entry of its own was omitted. |
| **A Merkle tree over (slot, SHA-256 of the line)** | A filtered page carries 34 bytes for each omitted entry, instead of about 635. Every mirror computes the root itself from a frontier of at most 25 hashes, so a barrier needs no proof. |

The directory signs any page end on demand, and Ed25519 is deterministic, so checkpoints are not replicated state. The key is, which puts it in
every backup. A relay stores each merged page as one compressed block with its checkpoint. A restore therefore verifies one page at a time, in constant memory.

## When to answer

| Option | Verdict |
|---|---|
| Only after `mumble restore` | Misses a copied disk. |
| Wait for the copies, with a timeout | Takes silence for "nothing there", and the first new operation then forks the log for good. |
| **Wait for every copy whenever the group cannot prove that its disks are current** | Chosen. A restart of a process does not wait. The price is that after a reboot a dead relay needs an operator, and that on a public directory a stranger can register one, unless `--relay` closes the list. |

Pulling from relays was not enough, for two reasons that the tests now cover:

- A view reads the directory itself, so it can be ahead of every relay. Each mirror keeps its last 1,000 entries and returns them, and a recovery ends only after 2 s without growth.
- A relay can register after the backup. Each relay stores the directory's signed list of all copies.

Two mistakes concerned that list. A relay registered again with the recovering directory, and overwrote its list with the backup's older one before the
directory had read it. And a directory that was started empty by accident gave relays a list under its new key, on which the later recovery failed forever.

Waiting has a cost that an independent check met at once: `mumble up` with one relay fewer than before hung after a reboot. Configured relays now replace the registered ones.

## Migration

Old members must not see new commands, so the tree is built by a replicated migration of 5,000 entries per step. A running mirror takes the frontier at its
own position on trust, once. Emptying the mirror instead would have been less code, but makes every view unready for the time of a full catch-up. A relay
reads the older entries in the background.

## Evidence

A fork is two checkpoints and a consistency proof that yields another root. A mirror keeps its last 16,384 leaves, so that it can build the proof
although the directory refuses to. A rollback needs an order of two signatures. Timestamps would trust a clock; instead the node sends the hash of the longer
checkpoint as a challenge, and the directory signs its current size together with it.

Evidence is not passed on, and stops nobody. Otherwise one view that was ahead of a legitimate restore would stop the whole network again.
