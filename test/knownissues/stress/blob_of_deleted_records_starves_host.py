#!/usr/bin/env python3
"""Excess work delays only whoever caused it, and a few clients cannot exclude the next.

Trigger: an account has attached one image to 60,000 posts, and has deleted all but the last. An anonymous client then sends 800 requests
of getBlob for that image, and disconnects.
Expected: a download costs about the same as before the deletions, and other accounts are served.
Got: each request takes about 0.2 s of processor time instead of 1 ms, for as long as the blob exists. The host keeps executing the requests
long after the client has left, and meanwhile another account's writes take seconds or fail.
Cause: the rows of deleted references are never removed while one reference remains (internal/host/contents/rows.go, AppendRecordRows).
isReferenced (internal/host/blobs/rows.go:165) reads the record of each with context.Background, so without a turn of the scheduler or
cancellation, and getBlob calls it for every request.
Control: the posts are not deleted.
"""
from support import *

POST_COUNT, REQUEST_COUNT, PROBE_COUNT = 60_000, 800, 5
directory = start_node("directory")
host = start_node("host", directory, arguments=["--retention-bytes", "64MiB"])
account, other_account = Account(host, "alice"), Account(host, "bob")
blob = require_success(host.call_method("com.atproto.repo.uploadBlob", os.urandom(2000), account.token, {"Content-Type": "image/png"}))["blob"]
embed = {"$type": "app.bsky.embed.images", "images": [{"alt": "", "image": blob}]}
apply_writes(account, POST_COUNT, lambda index: build_create(POST, format_tid(index), text="daily chart", embed=embed))
if not IS_CONTROL:
    apply_writes(account, POST_COUNT - 1, lambda index: build_delete(POST, format_tid(index)))
time.sleep(5)

connections = [socket.create_connection(("127.0.0.1", host.port)) for _ in range(REQUEST_COUNT)]
for connection in connections:
    connection.sendall(f"GET /xrpc/com.atproto.sync.getBlob?did={account.did}&cid={blob['ref']['$link']} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
time.sleep(2)
for connection in connections:
    connection.close()
time.sleep(10)

first_cpu_seconds, start_time, slow_count = read_usage(host)[0], time.time(), 0
for index in range(PROBE_COUNT):
    probe_time = time.time()
    status = other_account.create_record(POST, text="probe").status
    log_message(f"another account's createRecord: status {status} after {time.time() - probe_time:.2f} s")
    slow_count += status != 200 or time.time() - probe_time > 1
time.sleep(5)
cpu_seconds = read_usage(host)[0] - first_cpu_seconds
exit_with_verdict(cpu_seconds > 3, f"from 10 s after the client had left, the host used {cpu_seconds:.1f} s of processor time in {time.time() - start_time:.0f} s, "
                                   f"and {slow_count} of {PROBE_COUNT} writes of another account failed or took over 1 s")
