# Where the time goes

## Questions for many machines

On 32 cores, the load generator, every host and every view share the processors, and there is no distance between them. So these need more:

1. Does the network hold across three sites when every role has processors of its own? `many-machines/overload.yaml` and
   `overload-active-readers.yaml`, on 33 machines.
2. At full size (400 hosts, 3 relays, 25 views, 8,000 commits/s and 400,000 reads/s), which phase of a commit takes the time, which views are
   last, and why? `many-machines/network.yaml`, on the fewest machines that carry it.
3. Does one view hold 30 million accounts, a million readers and 250,000 reads/s? `synthetic/readers-large.yaml`, on 25 machines.
