# A partitioned, replicated view on 23 machines, for purge.yaml.
hosts: 4
relays: 2
views: 1
services:
  view-0: {partitions: 4, replicas: 3, queryNodes: 4}
args:
  host: [--retention-bytes, 2GiB, --cache-bytes, 4GiB]
  relay: [--retention-bytes, 8GiB]
  indexer: [--cache-bytes, 8GiB]
  view: [--cache-bytes, 12GiB]
placement:
  - {nodes: ["directory-*"], machines: 1}
  - {nodes: ["host-*"], machines: 4}
  - {nodes: ["relay-*"], machines: 2}
  - {nodes: ["view-0-indexer-*"], machines: 12}
  - {nodes: ["view-0-query-*"], machines: 4}
