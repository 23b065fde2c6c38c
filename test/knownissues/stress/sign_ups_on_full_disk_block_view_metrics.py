#!/usr/bin/env python3
"""On a full disk a view stops applying, keeps answering, and reports its staleness. Every node serves its metrics.

Trigger: another process has filled a view's disk, and the network goes on accepting sign-ups.
Expected: the view stops writing, and /metrics keeps reporting sync_staleness_seconds and mumble_disk_available_bytes.
Got: the view spends its reserve on its copy of the directory, about 1 MiB for 1,000 sign-ups. Once that store cannot flush, /metrics never
answers again, while /readyz gives 200 and reads are served from the old state. So the staleness and disk alerts lose their series.
Cause: identity.database.write (internal/sync/identity/database.go:251) has no check of the disk, and waits in Pebble's write stall while it holds
the mutex that the gauge of Replica.Seq (internal/sync/identity/metrics.go:22) needs.
Control: the disk is as full, and nobody signs up.
Requires unshare and mount. The tmpfs is in a private mount namespace.
"""
from support import *

run_in_mount_namespace()
directory = start_node("directory")
relay = start_node("relay", directory)
disk = mount_small_disk("disk", 400)
view = start_node("view", directory, [relay], ["--cache-bytes", "128MiB"], data_directory=disk)
host = start_node("host", directory, [relay])
account = Account(host, "alice")
require_setup(wait_for_view(view, account), "the view lacks alice")
fill_disk(disk, 0)

sign_up_count, deadline = 0, time.time() + (10 if IS_CONTROL else 150)
while time.time() < deadline and sign_up_count < 60_000 and view.process.poll() is None:
    names = [] if IS_CONTROL else range(sign_up_count, sign_up_count + 2000)
    map_concurrently(lambda index: host.call_method("com.atproto.server.createAccount", {"handle": f"user{index}.localhost-{host.port}.test"}), names, 16)
    sign_up_count += len(names)
    time.sleep(0.2)
    if send_request(view.url + "/metrics", timeout=3).status != 200 and send_request(view.url + "/metrics", timeout=15).status != 200:
        exit_with_verdict(True, get_exit_message(view) if view.process.poll() is not None else f"after {sign_up_count} sign-ups /metrics does not answer, and /readyz gives {view.get_readiness()}")
    log_message(sign_up_count, "sign-ups:", read_metrics(view, "^mumble_disk_available_bytes"))
require_setup(IS_CONTROL or sign_up_count >= 40_000, f"only {sign_up_count} sign-ups were made")
exit_with_verdict(view.process.poll() is not None, f"after {sign_up_count} sign-ups /metrics gives {send_request(view.url + '/metrics').status}")
