# 12 replicated hosts, 3 relays, a partitioned view and two views of one process, on 24 machines in three sites, for
# overload.yaml. Its 6 load generators, two in each site, have 6 cores.
directoryReplicas: 3
hosts: 12
hostReplicas: 3
relays: 3
lyingRelays: true
views: 3
args:
  directory: [--cache-bytes, 1GiB, --election-timeout, 1s] # Its members are up to 150 ms apart.
  host: [--retention-bytes, 1GiB, --cache-bytes, 1GiB]
  relay: [--retention-bytes, 6GiB, --cache-bytes, 1GiB]
  lying-relay: [--retention-bytes, 6GiB]
  indexer: [--cache-bytes, 4GiB]
  view: [--cache-bytes, 6GiB]
services:
  view-0: {partitions: 4, queryNodes: 2}
placement:
  - {nodes: ["directory-a"], machines: 1, site: west} # 2 cores
  - {nodes: ["directory-b"], machines: 1, site: east} # 2 cores
  - {nodes: ["directory-c"], machines: 1, site: europe} # 2 cores
  - {nodes: ["relay-0", "lying-relay-0"], machines: 1, site: west} # 8 cores
  - {nodes: ["relay-1", "lying-relay-1"], machines: 1, site: east} # 8 cores
  - {nodes: ["relay-2", "lying-relay-2"], machines: 1, site: europe} # 8 cores
  - {nodes: ["view-0-indexer-*"], machines: 2, site: west} # 8 cores
  - {nodes: ["view-0-query-*"], machines: 2, site: west} # 4 cores
  - {nodes: ["view-1"], machines: 1, site: east} # 8 cores
  - {nodes: ["view-2"], machines: 1, site: europe} # 8 cores
  - {nodes: ["host-0-?"], machines: 3, site: west} # 6 cores
  - {nodes: ["host-3-a", "host-6-c", "host-9-b"], machines: 1, site: west} # 4 cores
  - {nodes: ["host-3-b", "host-6-a", "host-9-c"], machines: 1, site: west} # 4 cores
  - {nodes: ["host-3-c", "host-6-b", "host-9-a"], machines: 1, site: west} # 4 cores
  - {nodes: ["host-1-a", "host-4-c", "host-7-b", "host-10-b"], machines: 1, site: east} # 6 cores
  - {nodes: ["host-1-b", "host-4-a", "host-7-c", "host-10-c"], machines: 1, site: east} # 6 cores
  - {nodes: ["host-1-c", "host-4-b", "host-7-a", "host-10-a"], machines: 1, site: east} # 6 cores
  - {nodes: ["host-2-a", "host-5-c", "host-8-b", "host-11-b"], machines: 1, site: europe} # 6 cores
  - {nodes: ["host-2-b", "host-5-a", "host-8-c", "host-11-c"], machines: 1, site: europe} # 6 cores
  - {nodes: ["host-2-c", "host-5-b", "host-8-a", "host-11-a"], machines: 1, site: europe} # 6 cores
