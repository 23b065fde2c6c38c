# Packed proofs

## Problem

A view received 3,250 bytes per commit from two relays, and the target is 3,100. Two thirds of a frame are tree nodes, in which each included node's hash occurs twice, and CBOR adds 20 to 30 bytes per entry.

## Options

| Option | Result |
|---|---|
| A transport encoding that the reader expands to the original frame | Not built. Every block would be hashed twice, once on the connection's one goroutine. |
| Decode the packed form straight into the verifier's tree | Not built. It saves one pass over the nodes, but is a second parser that must decide what is canonical. |
| Only `blocks` is packed. The verifier restores the blocks, computes their CIDs, and checks them with the same code. | Chosen. Envelopes, the spool and sequence numbers are unchanged, and no input can yield a block under a wrong CID. |
| Each session packs for itself | 5 to 9 µs per frame and subscriber, too much for 25 views. A table of 512 frames shares the result. |

## Measurements

| Repository | Frame | Packed | Check, µs: standard; packed |
|---|---|---|---|
| 300 records | 2,680 | 1,867 | 21; 25 |
| 50,000 records | 3,961 | 2,609 | 32; 31 |

Those times are one run on a loaded machine. In the first 19 s of `purge-random` at full size, with frames of 2,650 bytes, both relays together sent each view 2,030 bytes per commit,
announcements included. The audit and the probes, about 290 bytes in the earlier measurement, come on top.

The estimate had been half. The envelope, the commit and the record are about 830 bytes, of which another 210 could be derived or omitted. That would still miss the goal of 1,600, so it was not done.
Frames from `getFrames` are not packed, because their announced size identifies them in the spool.
