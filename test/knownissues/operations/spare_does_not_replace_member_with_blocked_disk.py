#!/usr/bin/env python3
"""A spare never replaces a member whose disk is blocked, so the group stays one failure away from an outage.

Trigger: strace delays every fsync of one follower of a host for many times --dead-member-timeout.
Cause: the leader replaces only a member that does not answer, and this one answers.
--control kills the follower instead.
"""
from support import *

require_setup(shutil.which("strace"), "strace is not installed")
directory, timeout_arguments = start_node("directory"), ["--dead-member-timeout", "5s"]
members = start_host_group(directory, arguments=timeout_arguments)
leader = find_leader(members)
account, follower = Account(leader, "alice"), next(member for member in members[1:] if member is not leader)
spare = create_node("host", directory, arguments=[*timeout_arguments, "--spare", "--group-secret-file", SECRET_FILE, *[text for member in members for text in ("--member", member.url)]])
spare.public_url = leader.public_url
spare.arguments += ["--member-url", spare.url]
spare.start_process(waits=False)
require_setup(wait_until(lambda: re.search(rb"^mumble_replication_spares\S* 1", send_request(leader.url + "/metrics").content, re.M)), "the leader does not list the spare")
if IS_CONTROL:
    follower.kill_process()
else:
    processes.insert(0, subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(follower.process.pid),
                                          "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=90000000"]))
    require_setup(wait_until(lambda: account.create_record(POST, text=format_now()) and not follower.is_ready()), "the follower is still ready")
is_replaced = wait_until(spare.is_ready, 25)
exit_with_verdict(not is_replaced, f"the spare answers {spare.get_readiness()}, and the follower {follower.get_readiness()}")
