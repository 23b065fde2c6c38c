#!/usr/bin/env python3
"""On a full disk a mirror keeps running, drops its oldest events, and resumes by itself when there is space.

Trigger: a mirror's disk is full, and it has a backlog to copy, here after a pause of its process while the relay receives 200 MB.
Expected: the mirror keeps running, and has the relay's last event once there is space.
Got: it exits with "write log .../events/segment.tmp: no space left on device".
Cause: Mirror.copyStream (internal/relay/mirror.go:125) compares the disk with a floor of 8 MiB, and then appends to the log's buffer in memory.
The guard does not count that buffer, which is written only by the next periodic Sync, so a catch-up exceeds the floor by any amount.
Control: the disk has space.
Requires unshare and mount. The tmpfs is in a private mount namespace.
"""
import base64
from support import *

run_in_mount_namespace()
directory = start_node("directory")
relay = start_node("relay", directory)
host = start_node("host", directory, [relay], ["--retention-bytes", "256MiB"])
disk = mount_small_disk("disk", 700)
mirror = Node("mirror", "--relay", relay.url)
os.symlink(disk, mirror.data_directory)
mirror.start_process()
account = Account(host, "alice")
if not IS_CONTROL:
    fill_disk(disk, 10)

mirror.process.send_signal(signal.SIGSTOP)
apply_writes(account, 25_000, lambda index: build_create("com.example.note", format_tid(index), text=base64.b64encode(os.urandom(6000)).decode()))
rev = get_host_rev(host, account.did)
require_setup(wait_until(lambda: get_host_rev(relay, account.did) == rev, 60), "the relay is behind")
mirror.process.send_signal(signal.SIGCONT)
if wait_until(lambda: mirror.process.poll() is not None, 20):
    exit_with_verdict(True, get_exit_message(mirror))
resize_disk(disk, 1400)
exit_with_verdict(not wait_until(mirror.is_ready, 30), f"the mirror runs, and /readyz gives {mirror.get_readiness()}")
