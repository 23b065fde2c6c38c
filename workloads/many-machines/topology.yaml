# One large view on 48 machines, for scale-out.yaml. See docs/performance.md for the machines' sizes.
hosts: 4
relays: 2
relayMirrors: 2
views: 1
services:
  view-0: {partitions: 3, replicas: 3, queryNodes: 28}
args:
  host: [--retention-bytes, 1GiB, --cache-bytes, 2GiB]
  relay: [--retention-bytes, 6GiB]
  mirror: [--retention-bytes, 6GiB]
  indexer: [--cache-bytes, 8GiB, --app, following]
  view: [--cache-bytes, 12GiB, --app, following]
placement:
  - {nodes: ["directory-*"], machines: 1}
  - {nodes: ["host-*"], machines: 4}
  - {nodes: ["relay-?"], machines: 2}
  - {nodes: ["relay-*-mirror-*"], machines: 4}
  - {nodes: ["view-0-indexer-*"], machines: 9}
  - {nodes: ["view-0-query-*"], machines: 28}
