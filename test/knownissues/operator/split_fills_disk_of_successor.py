#!/usr/bin/env python3
"""A partition that imports in a split or move ignores its disk guard.

Trigger: `partition move` to an indexer whose disk is smaller than the partition.
Expected: the import stops at the threshold, the command names the full disk, and the source keeps serving.
Got: the successor writes through its threshold and its reserve, and exits with "no space left on device". The source keeps serving.
Cause: internal/view/indexer/import.go, applySteps proposes its batches without CheckGrowth.

--control uses a disk that is large enough. Requires unshare and mount. The tmpfs is in a private mount namespace.
"""
from support import *
import base64

if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    remove_resources()
    os.execvpe("unshare", ["unshare", "--mount", "--map-root-user", sys.executable, "-B", *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1", "MUMBLE": BINARY})

directory, relay, view, host = start_network(view_arguments=["--group-secret-file", SECRET_FILE])
alice = Account(host, "alice")
for batch in range(200):
    create_records(alice, "com.example.note", {f"k{batch}-{index}": {"data": {"$bytes": base64.b64encode(os.urandom(9000)).decode()}} for index in range(100)})
wait_for_head(view, alice, 60)
successor = create_node("indexer", directory, [relay], ["--group-secret-file", SECRET_FILE, "--standby"])
os.mkdir(successor.data_directory)
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={2000 if IS_CONTROL else 300}m,mode=700", "tmpfs", successor.data_directory], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", successor.data_directory])
successor.start_process(waits=False)
time.sleep(2)
move = start_command("partition", "move", "--group-secret-file", SECRET_FILE, "--from", view.url, "--to", successor.url)
wait_until(lambda: move.poll() is not None or successor.process.poll() is not None, 40)
time.sleep(3)
move.kill()
print(move.communicate()[0][-300:])
status = alice.get_feed(view).status
exit_with_verdict(successor.process.poll() is not None or status != 200, f"the successor's exit status is {successor.process.poll()}, and a read gives {status}: {get_last_log_line(successor)}")
