#!/usr/bin/env python3
"""A view that is rebuilt while a thread's root author is inactive omits, without an end, the replies of active accounts to each other.

Trigger: alice replies to carol's post, and bob replies to alice. Carol deactivates her account, and a view starts empty. The thread has no gate, and the host is healthy.
Expected: bob's reply in alice's thread and notifications, as at the view that had carol (the control).
Got: an empty list of notifications, an unread count of 0 and a thread without the reply, each with `Mumble-Incomplete: records`, for as long as carol is inactive.
This is the checker's "listNotifications lacked one post".
Cause: the view cannot fetch an inactive repository, and internal/view/query/hydrate/gate.go (findReplyGate) treats the unknown threadgate as one that refuses everyone.
"""
from support import *

directory = start_node("directory")
relay = start_node("relay", directory)
view, host = start_node("view", directory, [relay]), start_host(directory, [relay])
alice, bob, carol = (Account(host, name) for name in ("alice", "bob", "carol"))
root = carol.create_post("root")
parent = create_reply(alice, "parent", root)
create_reply(bob, "child", root, parent)
for account in (alice, bob, carol):
    wait_for_head(view, account)
require_success(carol.call_procedure("com.atproto.server.deactivateAccount"))
if not IS_CONTROL:
    view = start_node("view", directory, [relay])
time.sleep(5)
method = "app.bsky.notification.listNotifications"
token = require_success(host.call_method("com.atproto.server.getServiceAuth", token=alice.token, aud=f"did:web:localhost%3A{view.port}", lxm=method))["token"]
responses = [view.call_method(method, token=token), view.call_method("app.bsky.feed.getPostThread", uri=parent["uri"])]
results = [(response.status, b'"child"' in response.content, response.headers.get_all("Mumble-Incomplete")) for response in responses]
exit_with_verdict(any(result[:2] == (200, False) for result in results), f"(status, has the reply, Mumble-Incomplete) of the notifications and the thread: {results}")
