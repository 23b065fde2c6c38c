#!/usr/bin/env python3
"""Behind deploy/nginx.conf, one paused follower of three makes a third of the requests hang.

Trigger: SIGSTOP of a follower of a host.
Cause: the kernel still accepts its connections, and the file has "proxy_read_timeout 5m" and no health check.
--control kills the follower instead.
"""
import concurrent.futures
from support import *

REQUEST_COUNT = 9
members = start_host_group(start_node("directory"), is_proxied=True)
leader = find_leader(members)
follower = next(member for member in members if member is not leader)
follower.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
with concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as executor:
    statuses = list(executor.map(lambda _: send_request(leader.public_url + "/xrpc/com.atproto.server.describeServer", timeout=20).status, range(REQUEST_COUNT)))
require_setup(200 in statuses, statuses)
exit_with_verdict(0 in statuses, f"{statuses.count(0)} of {REQUEST_COUNT} requests got no response in 20 s")
