# Purges and a view of 30 million accounts, on many machines

[The previous runs](final-runs-on-many-machines.md) left two questions that 32 cores cannot answer.

1. With archived commits as the default, and an S3 server in each site, do the hosts accept both purges of `many-machines/overload.yaml`, and does every view show them
   within 10 s? That needs distance, and processors for each role: 33 machines.
2. Once a query node limits its calls to each partition, does one view of 30 million accounts answer 200,000 reads a second on 30 query nodes?
   `synthetic/target-30-query-nodes.yaml`, on 75 machines. Its data alone is 208 GB.
