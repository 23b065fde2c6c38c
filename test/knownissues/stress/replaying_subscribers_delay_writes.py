#!/usr/bin/env python3
"""Excess work delays only whoever caused it, and a slow subscriber delays no other.

Trigger: one anonymous client opens 900 subscriptions of subscribeRepos (the limit is 1,024) with cursor=0&slots=0-0 at a host on one processor.
The filter selects almost nothing, so the client needs no bandwidth while the host reads its whole log for each subscription.
Expected: the replays share one client's part of the processor, and another account's writes stay fast.
Got: each write takes seconds instead of 2 ms, for as long as the replays last: with the default retention, hours. At a relay the same
subscriptions delay every view by seconds.
Cause: session.sendBatch (internal/sync/stream/batch.go:41) reads and checksums the log without a turn of the node's scheduler, so each
subscription competes with commits as an equal goroutine.
Control: the subscriptions have no cursor.
"""
import statistics
from support import *

SUBSCRIPTION_COUNT, PROBE_COUNT = 900, 9
directory = start_node("directory")
os.environ["GOMAXPROCS"] = "1"
host = start_node("host", directory)
account, other_account = Account(host, "alice"), Account(host, "bob")
apply_writes(account, 60_000, lambda index: build_create("com.example.note", format_tid(index), text=os.urandom(2000).hex()))

query = "slots=0-0" if IS_CONTROL else "slots=0-0&cursor=0"
connections = [socket.create_connection(("127.0.0.1", host.port)) for _ in range(SUBSCRIPTION_COUNT)]
for connection in connections:
    connection.sendall((f"GET /xrpc/com.atproto.sync.subscribeRepos?{query} HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n").encode())
time.sleep(5)
durations = []
for _ in range(PROBE_COUNT):
    start_time = time.time()
    status = other_account.create_record(POST, text="probe").status
    durations.append(time.time() - start_time if status == 200 else 8)
    time.sleep(0.5)
exit_with_verdict(statistics.median(durations) > 0.5, f"another account's writes took {' '.join(f'{duration:.3f}' for duration in durations)} s (8 is a failure)")
