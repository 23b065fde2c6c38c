#!/usr/bin/env python3
"""`throttle-host` admits SIZE a second and a minute's worth at once, at a commit's size plus 1 KiB.

Trigger: a host is throttled to 2 KiB/s, and 20 of its accounts write 100 posts each within seconds.
Expected: the relay publishes at most 120 KiB, and 2 KiB for each second. The script allows twice that.
Got: about 3.5 times that (7 times with one account). The bucket is then in debt for minutes, in which no account of the host is relayed.
Cause: the quota is checked once, when a batch of repairs is dispatched (internal/sync/reposync/repair/dispatch.go:98), and all that getCommits returns is then published.
The control writes 2 posts for each account.
"""
from support import *

BYTES_PER_SECOND, BURST_SECONDS, OVERHEAD_BYTES = 2 << 10, 60, 1 << 10
directory = start_node("directory")
relay = start_node("relay", directory)
host = start_node("host", directory, [relay])
accounts = create_accounts(host, "user", 20)
for account in accounts:
    wait_for_head(relay, account)
cursor, start_time = read_stream(relay, 0)[-1][1]["seq"], time.time()
require_admin(relay, "throttle-host", host.url, "2KiB")
with concurrent.futures.ThreadPoolExecutor(20) as executor:
    list(executor.map(lambda account: [account.create_post("x" * 200) for _ in range(2 if IS_CONTROL else 100)], accounts))
published_bytes, event_count, is_exceeded = 0, 0, False
for frame in read_messages(relay, "com.atproto.sync.subscribeRepos", idle_seconds=40, cursor=cursor):
    published_bytes, event_count = published_bytes + len(frame) + OVERHEAD_BYTES, event_count + 1
    allowed_bytes = BYTES_PER_SECOND * (BURST_SECONDS + time.time() - start_time)
    is_exceeded = is_exceeded or published_bytes > 2 * allowed_bytes
    if time.time() - start_time > 100:
        break
require_setup(event_count > 0, "the relay has published nothing")
exit_with_verdict(is_exceeded, f"{event_count} events cost {published_bytes >> 10} KiB at a time when the quota allowed {allowed_bytes / 1024:.0f} KiB")
