#!/usr/bin/env python3
"""On a full disk a host keeps running, and serves reads and deletions (only reads below 8 MiB).

Trigger: the disk is full, and 32 connections delete records with applyWrites, as the message of the 507 invites them to.
Expected: the host accepts the deletions until 8 MiB are left, then refuses them with 507, and keeps serving reads.
Got: the process exits with "write log .../segment.tmp: no space left on device".
Cause: a deletion is admitted by Guard.CheckWrite when its request starts (internal/host/diskspace.go:31), and nothing reserves its space or
checks again before the commit. One commit of 200 scattered deletes takes about 0.5 MB in the Raft log and the event log, so the requests that are
queued at the floor of 8 MiB (internal/platform/diskspace/guard.go:32) exceed it.
Control: the disk is as full, and nothing is deleted.
Requires unshare and mount. The tmpfs is in a private mount namespace.
"""
import collections
from support import *

run_in_mount_namespace()
RECORD_COUNT, CONNECTION_COUNT = 100_000, 32
directory = start_node("directory")
disk = mount_small_disk("disk", 700)
host = start_node("host", directory, data_directory=disk)
account, reader = Account(host, "alice"), Account(host, "bob")
reader.create_post("stays readable")
apply_writes(account, RECORD_COUNT, lambda index: build_create(POST, format_tid(index), text=f"post {index}"))
fill_disk(disk, 10)
require_setup(wait_until(lambda: account.create_record(POST, text="refused").status == 507), "the host does not report a full disk")

indexes, statuses = random.sample(range(RECORD_COUNT), RECORD_COUNT), collections.Counter()
batches = [] if IS_CONTROL else [[build_delete(POST, format_tid(index)) for index in indexes[start:start + 200]] for start in range(0, RECORD_COUNT, 200)]
deadline = time.time() + 60
map_concurrently(lambda writes: time.time() < deadline and statuses.update([send_writes(account, writes, timeout=15).status]), batches, CONNECTION_COUNT)
log_message("statuses of the deletions:", dict(statuses))
if wait_until(lambda: host.process.poll() is not None, 8):
    exit_with_verdict(True, get_exit_message(host))
texts = reader.list_host_texts()
exit_with_verdict(texts != ["stays readable"], f"the host runs, and listRecords gives {texts}")
