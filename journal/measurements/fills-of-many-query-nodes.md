# Fills of many query nodes

## On 74 machines

`synthetic/target-30-query-nodes.yaml`, with the filters and a limit of 8 calls, answered 54,000 reads/s at the peak.
