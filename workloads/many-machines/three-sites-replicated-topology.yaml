# One directory member, host, relay and view in each of three sites, for three-sites.yaml.
# List the machines of each role in the same order of sites.
directoryReplicas: 3
hosts: 3
relays: 3
views: 3
args:
  directory: [--election-timeout, 1s] # Its members are up to 150 ms apart.
  host: [--retention-bytes, 1GiB, --cache-bytes, 2GiB]
  relay: [--retention-bytes, 4GiB]
  view: [--cache-bytes, 6GiB, --app, following]
placement:
  - {nodes: ["directory-*"], machines: 3}
  - {nodes: ["host-*"], machines: 3}
  - {nodes: ["relay-*"], machines: 3}
  - {nodes: ["view-*"], machines: 3}
