#!/usr/bin/env python3
"""With --archive-commits async, two rebooted members of a host wait for a third that is gone, beyond --dead-member-timeout.

Trigger: one member is lost for good, and the other two lose power and restart on their current disks.
Cause: the archive can lack acknowledged commits, so it cannot prove those disks current.
--control uses --archive-commits sync.
"""
from support import *

members = start_host_group(start_node("directory"), arguments=[*create_archive_arguments(), "--dead-member-timeout", "5s", "--archive-commits", "sync" if IS_CONTROL else "async"])
account, survivors = Account(members[0], "alice"), members[:2]
account.create_post("before")
for member in members:
    member.kill_process()
for member in survivors:
    clear_witness(member)
    member.start_process(waits=False)
require_setup(wait_until(lambda: all(member.get_readiness().status for member in survivors)), "the restarted members do not answer")
is_serving = wait_until(lambda: account.list_host_texts() == ["before"], 30)
exit_with_verdict(not is_serving, f"the first member answers {survivors[0].get_readiness()}")
