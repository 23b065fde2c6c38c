# The network of network-topology.yaml on 85 larger machines, for network.yaml. Its 25 load generators have 8 cores:
# 15 in west, and 5 in each other site.
# view-0 is alone in its site. Each other view is one process, and reads the mirrors of its own site.
directoryReplicas: 3
hosts: 400
hostReplicas: 3
relays: 3
relayMirrors: 5
lyingRelays: true
views: 25
args:
  directory: [--cache-bytes, 2GiB, --election-timeout, 1s] # Its members are up to 150 ms apart.
  host: [--election-timeout, 1s, --retention-bytes, 128MiB, --cache-bytes, 256MiB]
  relay: [--retention-bytes, 3GiB, --cache-bytes, 2GiB]
  lying-relay: [--retention-bytes, 6GiB]
  mirror: [--retention-bytes, 6GiB]
  indexer: [--cache-bytes, 8GiB]
  view: [--cache-bytes, 12GiB]
services:
  host-0: {args: {host: [--cache-bytes, 4GiB]}}
  host-9: {lyingDirectory: true}
  view-0: {partitions: 3, replicas: 3, queryNodes: 10}
placement:
  - {nodes: ["host-[0369]-?", "host-?[0369]-?", "host-??[0369]-?"], machines: 8, site: west} # 8 cores
  - {nodes: ["host-[147]-?", "host-?[147]-?", "host-??[147]-?"], machines: 5, site: east} # 8 cores
  - {nodes: ["host-*"], machines: 5, site: europe} # 8 cores
  - {nodes: ["directory-a"], machines: 1, site: west} # 6 cores
  - {nodes: ["directory-b"], machines: 1, site: east} # 6 cores
  - {nodes: ["directory-c"], machines: 1, site: europe} # 6 cores
  - {nodes: ["relay-0"], machines: 1, site: west} # 8 cores
  - {nodes: ["relay-1"], machines: 1, site: east} # 8 cores
  - {nodes: ["relay-2"], machines: 1, site: europe} # 8 cores
  - {nodes: ["lying-relay-0", "lying-directory-*"], machines: 1, site: west} # 4 cores
  - {nodes: ["lying-relay-1"], machines: 1, site: east} # 4 cores
  - {nodes: ["lying-relay-2"], machines: 1, site: europe} # 4 cores
  - {nodes: ["relay-*-mirror-0"], machines: 3, site: west} # 3 cores
  - {nodes: ["relay-*-mirror-[12]"], machines: 6, site: east} # 3 cores
  - {nodes: ["relay-*-mirror-[34]"], machines: 6, site: europe} # 3 cores
  - {nodes: ["view-0-indexer-*"], machines: 9, site: west} # 6 cores
  - {nodes: ["view-0-query-*"], machines: 10, site: west} # 8 cores
  - {nodes: ["view-?", "view-1[0-2]"], machines: 12, site: east} # 8 cores
  - {nodes: ["view-*"], machines: 12, site: europe} # 8 cores
