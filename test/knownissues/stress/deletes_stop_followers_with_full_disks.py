#!/usr/bin/env python3
"""On a full disk a host keeps running, and serves only reads below 8 MiB. The fullest running member decides for a group.

Trigger: the disks of both followers of a host are fuller than the leader's. One client deletes records, one request at a time.
Expected: the group refuses the deletions with 507 once a member has under 8 MiB, and keeps serving reads.
Got: the leader accepts every deletion, both followers exit with "no space left on device", and the group serves nothing.
Cause: members announce only the growth floor (IsDiskFull, internal/storage/replication/diskspace.go:30). A deletion is checked with
b.Disk.CheckWrite (internal/host/diskspace.go:31), which knows only the disk of the member that runs it.
Control: the leader's disk is as full as the followers'.
Requires unshare and mount. Each tmpfs is in a private mount namespace.
"""
import collections
from support import *

run_in_mount_namespace()
RECORD_COUNT = 60_000
directory = start_node("directory")
disks = [mount_small_disk(f"disk-{index}", 700) for index in range(3)]
members = start_host_group(directory, arguments=["--election-timeout", "2s"], data_directories=disks)
account, reader = Account(members[0], "alice"), Account(members[0], "bob")
reader.create_post("stays readable")
apply_writes(account, RECORD_COUNT, lambda index: build_create(POST, format_tid(index), text=f"post {index}"))
leader = wait_until(lambda: next((member for member in members if member.is_leader()), None))
require_setup(leader, "the group has no leader")
account.host = reader.host = leader
for member, disk in sorted(zip(members, disks), key=lambda pair: pair[0] is not leader):
    if member is not leader or IS_CONTROL:
        fill_disk(disk, 10 if member is not leader else 2)
require_setup(wait_until(lambda: account.create_record(POST, text="refused").status == 507), "the group does not report a full disk")

indexes, statuses, deadline = random.sample(range(RECORD_COUNT), RECORD_COUNT), collections.Counter(), time.time() + 90
for start in range(0, RECORD_COUNT, 20):
    status = send_writes(account, [build_delete(POST, format_tid(index)) for index in indexes[start:start + 20]], timeout=15).status
    statuses.update([status])
    if status != 200 or time.time() > deadline:
        break
log_message("statuses of the deletions:", dict(statuses))
time.sleep(8)
messages = [get_exit_message(member) for member in members if member.process.poll() is not None]
texts = reader.list_host_texts()
exit_with_verdict(bool(messages) or texts != ["stays readable"], "\n".join([f"{len(messages)} members have exited, and listRecords gives {texts}", *messages]))
