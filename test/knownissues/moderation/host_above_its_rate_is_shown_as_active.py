#!/usr/bin/env python3
"""A host at its quota sees `throttled` and the reason in getHostStatus (docs/operations.md, Administration).

Trigger: the relay's operator runs `throttle-host HOST 100`, and an account writes more than that admits.
Expected: while the relay withholds the host's commits, getHostStatus has status=throttled and a reason.
Got: status=active without a reason, so `mumble admin hosts` and the host's `subscribers` show nothing wrong either.
Cause: internal/relay/hosts.go:235 looks only at the limit of accounts, and not at the bucket of bytes.
The control uses `limit-host HOST 1` with a second account.
"""
from support import *

directory = start_node("directory")
relay = start_node("relay", directory)
host = start_node("host", directory, [relay])
account = create_account(host, "alice")
wait_for_head(relay, account)
if IS_CONTROL:
    require_admin(relay, "limit-host", host.url, "1")
    account = create_account(host, "bob")
else:
    require_admin(relay, "throttle-host", host.url, "100")
statuses, withheld_count = set(), 0
for _ in range(20):
    for _ in range(10):
        account.create_post("x" * 200)
    time.sleep(1)
    statuses.add(get_host_status(relay, host).get("status"))
    withheld_count += get_head_rev(relay, account.did) != get_head_rev(host, account.did)
require_setup(withheld_count >= 10, f"the relay was behind in only {withheld_count} of 20 samples")
exit_with_verdict("throttled" not in statuses, f"the relay withheld commits in {withheld_count} of 20 samples, and getHostStatus gave only {statuses}")
