#!/usr/bin/env python3
"""A restart on a full ext4 disk loses track of the reserve, after which the host refuses deletions and cannot start again.

Trigger: another process keeps the host's ext4 volume (default mount options) full, and the host restarts up to six times. It needs root, for a
  loop device in a mount namespace of its own. The control leaves 100 MiB free, which also counts as full.
Expected: the host starts, since "a host or a directory can also restart there", for as long as its 32 MiB of reserve last.
Got: after one restart it counts only a part of the reserve, and can refuse deletions with 507. A later start exits with status 1, as does
  every start after it, while up to 28 MiB of reserved-space/ are allocated and unused.
Cause: internal/platform/diskspace/guard.go:78 deletes and allocates each reserve file again at a start. On a full ext4 that can fail, which ends the
  loop, so the files with higher numbers are neither counted nor ever released (guard.go:107).
"""
import os, sys

if "MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "MOUNT_NAMESPACE": "1"})
from support import *

volume = WORK_DIRECTORY + "/volume"
os.mkdir(volume)
for command in (["truncate", "-s", "600M", volume + ".img"], ["mkfs.ext4", "-q", "-m", "0", volume + ".img"], ["mount", "-o", "loop", volume + ".img", volume]):
    subprocess.check_call(command)
atexit.register(subprocess.call, ["umount", "--lazy", volume])
directory = start_node("directory")
host = create_node("host", directory)
os.symlink(host.data_directory + ".log", volume + "/host.log")
host.data_directory = volume + "/host"
host.start_process()
alice = Account(host, "alice")
posts = [alice.create_post(f"post {index}") for index in range(6)]


def fill_volume():
    with open(volume + "/filler", "ab") as filler:
        offset, length = filler.tell(), 1 << 30
        while length >= 4096:
            if not IS_CONTROL or shutil.disk_usage(volume).free - length >= 100 << 20:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(filler.fileno(), offset, length)
                    offset += length
            length //= 2
    subprocess.check_call(["sync", "--file-system", volume])


fill_volume()
for post in posts:
    host.kill_process()
    fill_volume()
    host.start_process(waits=False)
    wait_until(lambda: host.is_ready() or host.process.poll() is not None, 20)
    reserve_bytes = sum(os.stat(path).st_blocks * 512 for path in glob.glob(host.data_directory + "/reserved-space/*"))
    deletion = alice.call_procedure("com.atproto.repo.deleteRecord", {"repo": alice.did, "collection": POST, "rkey": post["uri"].rpartition("/")[2]})
    print(f"allocated reserve: {reserve_bytes >> 20} MiB, mumble_disk_available_bytes: {read_metric(host, 'mumble_disk_available_bytes')},",
          f"deleteRecord: {deletion.status}, exit status: {host.process.poll()}")
    if not host.is_ready():
        print(host.read_log().splitlines()[-1][:300])
        exit_with_verdict(reserve_bytes >= 8 << 20, "the host cannot start, although its reserve is unused")
exit_with_verdict(False, "the host started every time")
