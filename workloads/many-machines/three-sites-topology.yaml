# One host, relay and view in each of three sites, for three-sites.yaml. List the directory's machine first,
# then those of each role in the same order of sites.
hosts: 3
relays: 3
views: 3
args:
  host: [--retention-bytes, 1GiB, --cache-bytes, 2GiB]
  relay: [--retention-bytes, 4GiB]
  view: [--cache-bytes, 6GiB, --app, following]
placement:
  - {nodes: ["directory-*"], machines: 1}
  - {nodes: ["host-*"], machines: 3}
  - {nodes: ["relay-*"], machines: 3}
  - {nodes: ["view-*"], machines: 3}
