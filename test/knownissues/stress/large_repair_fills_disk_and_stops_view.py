#!/usr/bin/env python3
"""On a full disk a view stops applying, keeps running, and keeps answering from what it has.

Trigger: a view whose disk has space fetches the export of a repository that is larger than that space. Here the view's operator lifts the ban
of its host. The arrival of an account that the view has not seen, or any repair from an export, takes the same path.
Expected: the view stops at its threshold of 256 MiB, and keeps serving the other accounts.
Got: it logs "the disk is full", writes on through the threshold and its reserve, and exits with "write log .../raft/segment.tmp: no space left
on device". Or it stays up with no room for a flush. Either way the reserve is gone, and after a restart it answers no read until the disk is enlarged.
Cause: only Writer.Run checks the disk (internal/sync/reposync/output/writer.go:115). The parts of a large snapshot bypass it: sink.stageWrites
(internal/view/indexer/sink.go:225) and session.runJobs (internal/view/indexer/session.go:279) propose their commands without CheckGrowth.
Whether it exits depends on the phase of the store's flushes, so three views with different free space take part.
Control: the repository is small enough for the disk.
Requires unshare and mount. The tmpfs is in a private mount namespace.
"""
import base64
from support import *

run_in_mount_namespace()
directory = start_node("directory")
relay = start_node("relay", directory, arguments=["--retention-bytes", "64MiB"])
views = []
for free_mib in (300, 330, 360):
    disk = mount_small_disk(f"disk-{free_mib}", 520)
    fill_disk(disk, free_mib)
    views.append(start_node("view", directory, [relay], data_directory=disk))
host, large_host = (start_node("host", directory, [relay], ["--retention-bytes", "64MiB"]) for _ in range(2))
reader = Account(host, "bob")
reader.create_post("stays readable")
for view in views:
    require_setup(wait_for_view(view, reader), "a view lacks bob")
    require_setup(run_admin(view, "ban-host", large_host.url)[0] == 0, "ban-host failed")
account = Account(large_host, "alice")
apply_writes(account, 200 if IS_CONTROL else 40_000, lambda index: build_create("com.example.note", format_tid(index), text=base64.b64encode(os.urandom(6000)).decode()))
for view in views:
    require_setup(run_admin(view, "unban-host", large_host.url)[0] == 0, "unban-host failed")

min_available_mib, deadline = 520, time.time() + (10 if IS_CONTROL else 45)
while time.time() < deadline and all(view.process.poll() is None for view in views):
    for view in views:
        min_available_mib = min([min_available_mib, *(int(value) // MIB for value in read_metrics(view, "^mumble_disk_available_bytes").values())])
    time.sleep(0.2)
for view in views:
    if view.process.poll() is not None:
        message = get_exit_message(view)
        view.start_process(waits=False)
        wait_until(lambda: reader.get_feed(view).status == 200, 20)
        exit_with_verdict(True, f"{message}\n20 s after a restart, the feed of bob gives {reader.get_feed(view)}")
statuses = [reader.get_feed(view).status for view in views]
exit_with_verdict(statuses != [200] * len(views) or min_available_mib < 32,
                  f"the views run, their available space fell to {min_available_mib} MiB (the reserve is 32), and the feed of bob gives {statuses}")
