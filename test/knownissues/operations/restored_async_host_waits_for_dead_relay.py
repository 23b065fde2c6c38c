#!/usr/bin/env python3
"""With --archive-commits async, a host that has lost its disk answers nothing while one of its relays is down.

Trigger: one of two relays is down when the host starts on an empty disk.
Cause: that relay can have acknowledged commits that the archive lacks.
--control uses --archive-commits sync.
"""
from support import *

directory = start_node("directory")
relays = [start_node("relay", directory) for _ in range(2)]
host = start_node("host", directory, relays, [*create_archive_arguments(), "--archive-commits", "sync" if IS_CONTROL else "async"])
account = Account(host, "alice")
account.create_post("before")
for relay in relays:
    wait_for_head(relay, account)
for node in (relays[1], host):
    node.kill_process()
host.erase_disk()
clear_witness(host)
host.start_process(waits=False)
require_setup(wait_until(lambda: host.get_readiness().status), "the restarted host does not answer")
is_serving = wait_until(lambda: account.list_host_texts() == ["before"], 30)
exit_with_verdict(not is_serving, f"the host answers {host.get_readiness()}")
