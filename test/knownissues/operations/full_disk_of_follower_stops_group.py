#!/usr/bin/env python3
"""The full disk of one follower makes a group of three refuse writes, although a majority has space.

Trigger: another process fills the volume of one follower of a host.
Cause: the leader refuses writes while any running member reports too little space.
The script needs root, for a tmpfs in its own mount namespace. --control leaves the volume as it is.
"""
import ctypes
from support import *

CLONE_NEWNS = 0x20000
require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
members = start_host_group(start_node("directory"))
leader = find_leader(members)
account, follower = Account(leader, "alice"), next(member for member in members[1:] if member is not leader)
follower.stop_process()
os.rename(follower.data_directory, follower.data_directory + ".copy")
os.mkdir(follower.data_directory)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", follower.data_directory], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", follower.data_directory])
subprocess.run(["cp", "-a", follower.data_directory + ".copy/.", follower.data_directory], check=True)
follower.start_process()
account.create_post("before")
require_setup(not follower.is_leader(), "the restarted member leads")
if not IS_CONTROL:
    with open(follower.data_directory + "/other-process.log", "ab", buffering=0) as log_file, contextlib.suppress(OSError):
        while log_file.write(bytes(1 << 20)):
            pass
send_post = lambda: account.create_record(POST, text=format_now())
is_refused = wait_until(lambda: send_post().status != 200, 15) and not wait_until(lambda: send_post().status == 200, 10)
exit_with_verdict(is_refused, f"the leader answers {send_post()}")
