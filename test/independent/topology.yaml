# Replicated hosts and directory, mirrored relays, a single-process view and a partitioned, replicated one.
directoryReplicas: 3
hosts: 2
hostReplicas: 3
relays: 2
relayMirrors: 1
views: 2
services:
  view-1: {partitions: 2, replicas: 3, queryNodes: 2}
