# The whole network on 968 machines in three sites, for network.yaml. Its 32 load generators have 5 cores:
# 20 in west, and 6 in each other site.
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
  host: [--election-timeout, 1s, --retention-bytes, 512MiB, --cache-bytes, 512MiB]
  relay: [--retention-bytes, 3GiB, --cache-bytes, 2GiB]
  lying-relay: [--retention-bytes, 6GiB]
  mirror: [--retention-bytes, 6GiB]
  indexer: [--cache-bytes, 8GiB]
  view: [--cache-bytes, 12GiB]
services:
  host-0: {args: {host: [--cache-bytes, 4GiB]}}
  host-9: {lyingDirectory: true}
  view-0: {partitions: 3, replicas: 3, queryNodes: 24}
placement:
  - {nodes: ["host-[69]-?", "host-?[0369]-?"], machines: 114, site: west} # 1 core
  - {nodes: ["host-7-?", "host-?[147]-?"], machines: 84, site: east} # 1 core
  - {nodes: ["host-8-?", "host-?[258]-?"], machines: 84, site: europe} # 1 core
  - {nodes: ["host-??[0369]-?"], machines: 235, site: west} # 1 core
  - {nodes: ["host-??[147]-?"], machines: 176, site: east} # 1 core
  - {nodes: ["host-??[258]-?"], machines: 176, site: europe} # 1 core
  - {nodes: ["directory-a"], machines: 1, site: west} # 6 cores
  - {nodes: ["directory-b"], machines: 1, site: east} # 6 cores
  - {nodes: ["directory-c"], machines: 1, site: europe} # 6 cores
  - {nodes: ["relay-0"], machines: 1, site: west} # 6 cores
  - {nodes: ["relay-1"], machines: 1, site: east} # 6 cores
  - {nodes: ["relay-2"], machines: 1, site: europe} # 6 cores
  - {nodes: ["lying-relay-0", "lying-directory-*"], machines: 1, site: west} # 6 cores
  - {nodes: ["lying-relay-1"], machines: 1, site: east} # 6 cores
  - {nodes: ["lying-relay-2"], machines: 1, site: europe} # 6 cores
  - {nodes: ["relay-*-mirror-0"], machines: 3, site: west} # 3 cores
  - {nodes: ["relay-*-mirror-[12]"], machines: 6, site: east} # 4 cores
  - {nodes: ["relay-*-mirror-[34]"], machines: 6, site: europe} # 4 cores
  - {nodes: ["view-0-indexer-*"], machines: 9, site: west} # 8 cores
  - {nodes: ["view-0-query-*"], machines: 24, site: west} # 8 cores
  - {nodes: ["view-?", "view-1[0-2]"], machines: 12, site: east} # 8 cores
  - {nodes: ["view-*"], machines: 12, site: europe} # 8 cores
  - {nodes: ["host-0-?"], machines: 3, site: west} # 4 cores
  - {nodes: ["host-3-?"], machines: 3, site: west} # 2 cores
  - {nodes: ["host-[14]-?"], machines: 6, site: east} # 2 cores
  - {nodes: ["host-[25]-?"], machines: 6, site: europe} # 2 cores
