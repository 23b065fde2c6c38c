# A partitioned, replicated view on 25 machines, for failures.yaml.
hosts: 4
relays: 2
lyingRelays: true
views: 1
services:
  host-3: {lyingDirectory: true}
  view-0: {partitions: 4, replicas: 3, queryNodes: 4}
args:
  host: [--retention-bytes, 2GiB, --cache-bytes, 4GiB]
  relay: [--retention-bytes, 8GiB]
  lying-relay: [--retention-bytes, 8GiB]
  indexer: [--cache-bytes, 8GiB]
  view: [--cache-bytes, 12GiB]
placement:
  - {nodes: ["directory-*", "lying-directory-*"], machines: 1}
  - {nodes: ["host-*"], machines: 4}
  - {nodes: ["relay-*"], machines: 2}
  - {nodes: ["lying-relay-*"], machines: 2}
  - {nodes: ["view-0-indexer-*"], machines: 12}
  - {nodes: ["view-0-query-*"], machines: 4}
