#!/usr/bin/env python3
"""Excess work delays only whoever caused it, and commits appear in a view within 2 s.

Trigger: one anonymous client opens the 32 Jetstream subscriptions that an address may have, at a view on one processor, with cursor=1 and
a wantedDids that matches nothing. Clients that reconnect with old cursors do the same work.
Expected: the replays are background work, and reads and commits of others stay fast.
Got: reads take 1 to 2 s instead of 2 ms, and a commit appears after 3 to 12 s, for as long as the replays last. The client receives no bytes.
Cause: Indexer.Follow (internal/view/indexer/feed.go:27) decodes every batch of every subscriber, however old, with a turn of the live class, which
has the highest weight. Nothing limits the rate of a replay, unlike that of the snapshots of subscribeChanges.
Control: the subscriptions have no cursor.
"""
import statistics
from support import *

SUBSCRIPTION_COUNT, PROBE_COUNT = 32, 5
directory = start_node("directory")
relay = start_node("relay", directory, arguments=["--retention-bytes", "256MiB"])
host = start_node("host", directory, [relay], ["--retention-bytes", "256MiB"])
os.environ["GOMAXPROCS"] = "1"
view = start_node("view", directory, [relay], ["--cache-bytes", "256MiB"])
account, other_account = Account(host, "alice"), Account(host, "bob")
require_setup(wait_for_view(view, other_account), "the view lacks bob")
apply_writes(account, 200_000, lambda index: build_create(POST, format_tid(index), text=f"post {index} {os.urandom(50).hex()}"))
require_setup(wait_for_view(view, account, 90), "the view is behind")

query = "wantedDids=did:plc:" + "a" * 24 + ("" if IS_CONTROL else "&cursor=1")
connections = [socket.create_connection(("127.0.0.1", view.port)) for _ in range(SUBSCRIPTION_COUNT)]
for connection in connections:
    connection.sendall((f"GET /subscribe?{query} HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 198.18.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n").encode())
time.sleep(1)
delays = []
for _ in range(PROBE_COUNT):
    rev, start_time = other_account.create_post("probe")["commit"]["rev"], time.time()
    status = other_account.get_feed(view).status
    read_seconds = time.time() - start_time
    wait_until(lambda: get_view_status(view, other_account.did).body.get("rev") == rev, 10)
    delays.append(time.time() - start_time)
    log_message(f"a read gave {status} after {read_seconds:.3f} s, and the commit appeared after {delays[-1]:.3f} s")
    time.sleep(0.5)
exit_with_verdict(statistics.median(delays) > 2, f"another account's commits appeared after {statistics.median(delays):.2f} s at the median")
