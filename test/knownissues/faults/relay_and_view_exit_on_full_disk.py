#!/usr/bin/env python3
"""A view exits on a full disk. With the flag --relay, the script shows the same for a relay.

Trigger: another process fills the node's volume and keeps appending, as a growing log does. Accounts sign up meanwhile. The script needs root.
Expected: the node keeps running, and reports its staleness. A host and a directory do so under the same trigger.
Got: exit status 1 after about 15 s.
Cause: only commits stop at the floor (internal/sync/reposync/output/writer.go:115). The node's copy of the directory (internal/sync/identity)
keeps writing, and each of its failed writes releases 4 MiB of the reserve (internal/platform/diskspace/fs.go:33) to the other process.
"""
from support import *

node = run_on_full_volume("relay" if "--relay" in sys.argv else "view", 20 if IS_CONTROL else 90)
exit_with_verdict(node.process.poll() is not None, f"exit status {node.process.poll()}")
