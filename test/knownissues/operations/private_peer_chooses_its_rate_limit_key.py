#!/usr/bin/env python3
"""With an https --public-url and no --trusted-proxy, any peer with a private address avoids the limits per address.

Trigger: a client at 10.0.0.2, which is no proxy, sends each wrong password with another X-Forwarded-For.
Cause: proxyFilter in internal/platform/daemon/proxies.go trusts every private peer by default.
The script needs root, because it runs in a network namespace that has only a loopback interface. --control sets --trusted-proxy.
"""
import ctypes, fcntl, struct
from support import *

CLONE_NEWNET, SIOCSIFFLAGS, SIOCSIFADDR, IFF_UP = 0x40000000, 0x8914, 0x8916, 1
CLIENT_ADDRESS, ATTEMPT_COUNT = "10.0.0.2", 70  # One address has 50 attempts in 5 minutes.
require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
with socket.socket() as control_socket:
    fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    fcntl.ioctl(control_socket, SIOCSIFADDR, struct.pack("16sHH4s16x", b"lo:1", socket.AF_INET, 0, socket.inet_aton(CLIENT_ADDRESS)))
host = create_node("host", start_node("directory"), arguments=["--no-archive", *(["--trusted-proxy", "10.0.0.1"] if IS_CONTROL else [])])
host.arguments.remove("--no-rate-limits")
host.public_url = "https://host.mumble.test"
host.start_process()


def send_wrong_password(index):
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=20, source_address=(CLIENT_ADDRESS, 0))
    connection.request("POST", "/xrpc/com.atproto.server.createSession", json.dumps({"identifier": f"user{index}.host.mumble.test", "password": "wrong-password"}),
                       {"Content-Type": "application/json", "X-Forwarded-For": f"192.0.2.{index + 1}"})
    with contextlib.closing(connection):
        return connection.getresponse().status


statuses = [send_wrong_password(index) for index in range(ATTEMPT_COUNT)]
require_setup(set(statuses) <= {401, 429}, statuses)
exit_with_verdict(429 not in statuses, f"{statuses.count(429)} of {ATTEMPT_COUNT} attempts from {CLIENT_ADDRESS} were limited")
