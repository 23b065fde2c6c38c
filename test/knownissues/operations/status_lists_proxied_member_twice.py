#!/usr/bin/env python3
"""`mumble status` lists a group's proxy as a fourth member, so one member is counted twice.

Trigger: --host is the public URL of three members behind deploy/nginx.conf.
Cause: DiscoverNodes in internal/cli/monitor adds the members, and keeps the given URL.
--control names a member.
"""
from support import *

directory = start_node("directory")
members = start_host_group(directory, is_proxied=True)
_, output = run_command("status", "--directory", directory.url, "--host", members[0].url if IS_CONTROL else members[0].public_url)
ports = [str(member.port) for member in members]
require_setup(all(port in output for port in ports), output)
ports.append(members[0].public_url.rpartition(":")[2])
row_count = sum(any(port in line.split()[0] for port in ports) for line in output.splitlines() if line.strip())
exit_with_verdict(row_count > len(members), f"{len(members)} members have {row_count} rows:\n{output}")
