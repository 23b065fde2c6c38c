#!/usr/bin/env python3
"""`mumble trace` reports a current view of selected collections as behind, and advises --repair.

Trigger: the traced account has no record of the view's --collection, so the view rightly does not track it.
--control traces it in a view that stores every collection.
"""
from support import *

directory, relay, view, host, tracked = start_partial_view()
untracked = Account(host, "bob")
untracked.create_post("no event")
wait_for_head(view if IS_CONTROL else relay, untracked)
require_success(tracked.create_record(EVENT, name="Later meeting", startsAt=format_now()))
wait_for_head(view, tracked)
_, output = run_command("trace", "--directory", directory.url, "--relay", relay.url, "--view", view.url, untracked.did)
require_setup(str(view.port) in output, output)
exit_with_verdict("--repair" in output, output)
