#!/usr/bin/env python3
"""A failed write of a store's WAL or manifest ends the process without any message.

Trigger: another process keeps a relay's volume full until a write finds no space. The script needs root.
Expected: if the process exits, its log has an error that names the file.
Got: exit status 1, and the last line of the log is from many seconds earlier.
Cause: internal/storage/store/store.go:140 calls os.Exit right after it has queued the message in the asynchronous log writer (internal/platform/daemon/logging.go).
"""
from support import *

node = run_on_full_volume("relay", 20 if IS_CONTROL else 90)
log = node.read_log()
exit_with_verdict(node.process.poll() is not None and "no space left" not in log, f"exit status {node.process.poll()}; the last line is {log.splitlines()[-1]!r}")
