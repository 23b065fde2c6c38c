# The runs on many machines after the spreading of leaders

[The earlier runs](where-the-time-goes.md) give the method, and left questions that one machine cannot answer, because it has neither distance nor machines that differ.

1. With the leaders spread over the machines, do the hosts accept 50,000 single deletes a second? Which thresholds of `overload.yaml` still fail, and were the
   41 probes that failed in the directory's outage late in a view, or in the probe's own paging? 33 machines.
2. When no fill waits for the slowest partition, does one view of 30 million accounts answer 250,000 reads a second? `synthetic/target.yaml`, on about 47 machines.
3. Do the views of the whole network now stay on their mirrors, and does its purge pass? `network.yaml`, on 113 machines, only if the purges of the first question pass.
