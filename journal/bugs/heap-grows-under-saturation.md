# A saturated view let its heap grow to twice the intended size

Found by a model-run profile of a view above its capacity.

## How it showed

Within seconds of saturation, the collector's percentage rose from about 115 to 230 or 300, and the resident size from 2.7 to 4 or 5 GB. The first touch of those pages
took up to a fifth of the view's processors, so its capacity fell when it was needed most. In `active-readers-3x.yaml` on three processors the heap reached 9.8 GB.

## Cause

`heapgrowth` lets the heap grow by eight times what the collector scans, and read that size in a cleanup. The runtime's figure also counts what has been allocated since the marking.
Cleanups run when the sweep ends, which takes milliseconds on an idle processor, and most of a cycle without one. So hundreds of megabytes of garbage counted eight times.

## Fix

The sample is taken by the finalizer of a large object with pointers, which is swept first. It costs one allocation of 64 KiB for each collection.

## Test

`TestGarbageDoesNotRaiseThePercentWhileNoProcessorIsIdle`.
