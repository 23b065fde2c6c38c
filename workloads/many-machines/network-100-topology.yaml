# The whole network on 109 machines in three sites, for network-100.yaml. Its 4 load generators have 8 cores:
# 2 in west, and 1 in each other site.
# view-0 is alone in its site. Each other view is one process, and reads the mirrors of its own site.
directoryReplicas: 3
hosts: 400
hostReplicas: 3
relays: 3
relayMirrors: 3
lyingRelays: true
views: 25
args:
  directory: [--cache-bytes, 2GiB, --election-timeout, 1s] # Its members are up to 150 ms apart.
  host: [--election-timeout, 2s, --retention-bytes, 512MiB, --cache-bytes, 64MiB]
  relay: [--retention-bytes, 3GiB, --cache-bytes, 2GiB]
  lying-relay: [--retention-bytes, 6GiB]
  mirror: [--retention-bytes, 6GiB]
  indexer: [--cache-bytes, 4GiB]
  view: [--cache-bytes, 6GiB]
services:
  host-0: {args: {host: [--cache-bytes, 2GiB]}}
  host-9: {lyingDirectory: true}
  view-0: {partitions: 2, replicas: 3, queryNodes: 4}
placement:
  - {nodes: ["directory-a"], machines: 1, site: west} # 8 cores
  - {nodes: ["directory-b"], machines: 1, site: east} # 8 cores
  - {nodes: ["directory-c"], machines: 1, site: europe} # 8 cores
  - {nodes: ["relay-0"], machines: 1, site: west} # 4 cores
  - {nodes: ["relay-1"], machines: 1, site: east} # 4 cores
  - {nodes: ["relay-2"], machines: 1, site: europe} # 4 cores
  - {nodes: ["lying-relay-0", "lying-directory-*"], machines: 1, site: west} # 3 cores
  - {nodes: ["lying-relay-1"], machines: 1, site: east} # 3 cores
  - {nodes: ["lying-relay-2"], machines: 1, site: europe} # 3 cores
  - {nodes: ["relay-*-mirror-0"], machines: 3, site: west} # 1 core
  - {nodes: ["relay-*-mirror-1"], machines: 3, site: east} # 4 cores
  - {nodes: ["relay-*-mirror-2"], machines: 3, site: europe} # 4 cores
  - {nodes: ["view-0-indexer-*"], machines: 6, site: west} # 4 cores
  - {nodes: ["view-0-query-*"], machines: 4, site: west} # 8 cores
  - {nodes: ["view-?", "view-1[0-2]"], machines: 12, site: east} # 4 cores
  - {nodes: ["view-*"], machines: 12, site: europe} # 4 cores
  - {nodes: ["host-0-?"], machines: 3, site: west} # 4 cores
  - {nodes: ["host-1-?"], machines: 3, site: east} # 4 cores
  - {nodes: ["host-2-?"], machines: 3, site: europe} # 4 cores
  - {nodes: ["host-*[0369]-?"], machines: 20, site: west} # 2 cores
  - {nodes: ["host-*[147]-?"], machines: 14, site: east} # 2 cores
  - {nodes: ["host-*[258]-?"], machines: 14, site: europe} # 2 cores
