#!/usr/bin/env python3
"""`mumble admin subscribers` shows only the connections of one member of a host.

Trigger: one subscriber reads the stream from each of three members. --control connects all three to the leader.
"""
from support import *

members = start_host_group(start_node("directory"))
leader, connections = find_leader(members), []
for index, member in enumerate(members):
    connection = socket.create_connection(("127.0.0.1", (leader if IS_CONTROL else member).port), timeout=10)
    connection.sendall((f"GET /xrpc/com.atproto.sync.subscribeRepos HTTP/1.1\r\nHost: localhost\r\nUser-Agent: subscriber-{index}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n").encode())
    require_setup(b" 101 " in connection.recv(4096), f"{member.url} refused the subscription")
    connections.append(connection)
list_subscribers = lambda: set(re.findall(r"subscriber-\d", run_admin_command(leader, "--json", "subscribers")))
wait_until(lambda: len(list_subscribers()) == len(members), 5)
subscribers = list_subscribers()
require_setup(subscribers, run_admin_command(leader, "--json", "subscribers"))
exit_with_verdict(len(subscribers) < len(members), f"of {len(members)} subscribers, the command lists {sorted(subscribers)}")
