#!/usr/bin/env python3
"""`partition split` of a view with --collection neither ends nor names a cause.

Trigger: the steps of docs/views.md for a view of one process, which start the new partitions without the view's --collection.
--control splits a view that stores every collection.
"""
from support import *

directory, relay, view, host, account = start_partial_view(["--group-secret-file", SECRET_FILE])
successors = [create_node("indexer", directory, [relay], ["--standby", "--slots", slots, "--group-secret-file", SECRET_FILE, "--app", "events"]).start_process(waits=False) for slots in ("0-511", "512-1023")]
require_setup(wait_until(lambda: all(node.get_readiness().status for node in successors)), "the new partitions do not answer")
split = start_command("partition", "split", "--group-secret-file", SECRET_FILE, "--from", view.url, *[text for node in successors for text in ("--to", node.url)])
has_ended = wait_until(lambda: split.poll() is not None, 25)
split.kill()
output = split.communicate()[0]
require_setup(not has_ended or split.returncode == 0 or "collection" in output, output)
print("the last log line of a new partition:", successors[0].read_log().splitlines()[-1])
exit_with_verdict(not has_ended and "collection" not in output, f"the command ended within 25 s: {has_ended}; its output ends with {output[-300:]!r}")
