#!/usr/bin/env python3
"""A view serves 16 exports at once to clients that must read 16 KiB a second, and excess work delays only whoever caused it.

Trigger: five addresses send 16 getHeads requests in all, without credentials, and never send the bodies.
Expected: another client's getRepo succeeds, at least within 60 s. A host gives it the slot of a client that has several.
Got: 503 for every getRepo and getHeads, until the bodies time out after 5 minutes. A restored host, --import-from and `account migrate --from-view` need those.
Cause: internal/view/export.go:38 takes the slot before the body is read, with no timeout and no displacement.
The control completes the bodies.
"""
from support import *

directory, relay, view, host = start_network()
account = create_account(host, "alice")
account.create_post("hello")
wait_for_head(view, account)
body, connections = json.dumps({"dids": [account.did]}).encode(), []
for address_index, request_count in enumerate((8, 4, 2, 1, 1)):
    for _ in range(request_count):
        connections.append(socket.create_connection(("127.0.0.1", view.port), source_address=(f"127.0.0.{10 + address_index}", 0)))
        connections[-1].sendall((f"POST /xrpc/social.mumble.sync.getHeads HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
                                 f"Content-Length: {len(body)}\r\n\r\n").encode() + (body if IS_CONTROL else body[:1]))
        time.sleep(0.1)
deadline = time.time() + 60
while (response := view.call_method("com.atproto.sync.getRepo", did=account.did)).status != 200 and time.time() < deadline:
    time.sleep(1)
exit_with_verdict(response.status != 200, f"getRepo gives {response.status} {response.body}")
