#!/usr/bin/env python3
"""On a full disk the operator can "delete an account. Its space is free within minutes", and the host then resumes by itself.

Trigger: one account has nearly all of a host's 310 MiB of tables. Another process fills the disk, and the operator deletes that account.
Expected: the next erasure pass, which starts within a minute, frees the account's space, and the host accepts writes again.
Got: the command succeeds, and nothing is freed. The host refuses writes with 507 for good, and the deleted records stay in its files. It is the
same with 40 MiB free beside the reserve, where the host repeats a failing compaction every second.
Cause: eraseMarkedRanges (internal/storage/replication/erasure.go:112) frees space only by a flush and compactions, which first write new
tables. The guard cancels those below its floors of 16 and 32 MiB (internal/platform/diskspace/fs.go:18), and Pebble repeats them without end.
The tables that have only deleted rows are not removed first, and neither are the 197 MiB of the Raft log.
Control: the disk is just below the threshold of 256 MiB.
Requires unshare and mount. The tmpfs is in a private mount namespace.
"""
import base64
from support import *

run_in_mount_namespace()
directory = start_node("directory")
disk = mount_small_disk("disk", 1500)
host = start_node("host", directory, arguments=["--retention-bytes", "64MiB"], data_directory=disk)
account, other_account = Account(host, "alice"), Account(host, "bob")
apply_writes(account, 44_000, lambda index: build_create("com.example.note", format_tid(index), text=base64.b64encode(os.urandom(6000)).decode()))
time.sleep(1)
fill_disk(disk, 200 if IS_CONTROL else 0)
require_setup(wait_until(lambda: other_account.create_record(POST, text="refused").status == 507), "the host does not report a full disk")
require_setup(run_admin(host, "delete-account", account.did)[0] == 0, "delete-account failed")

deleted_at = time.time()
while (status := other_account.create_record(POST, text="accepted").status) != 200 and time.time() < START_TIME + 165:
    time.sleep(2)
exit_with_verdict(status != 200, f"{time.time() - deleted_at:.0f} s after the deletion, {get_free_mib(disk)} MiB are free, and a write gives {status}")
