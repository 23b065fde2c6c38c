# The smallest network with every kind of node, for failures-quick.yaml.
directoryReplicas: 3
hosts: 3
relays: 2
relayMirrors: 1
lyingRelays: true
views: 2
services:
  host-2: {replicas: 3, lyingDirectory: true}
  view-0: {partitions: 2, replicas: 3, queryNodes: 2}
