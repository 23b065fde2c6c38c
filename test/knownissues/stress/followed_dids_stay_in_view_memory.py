#!/usr/bin/env python3
"""The heap of a view is bounded by --cache-bytes and --buffer-bytes, plus 200 bytes for each account that has posted.

Trigger: one account reads its timeline once, and then keeps replacing the subjects of its 200 follow records by DIDs that need not exist.
Expected: the view's live heap does not depend on the number of follows that the account had in the past.
Got: every DID that a reader has ever followed stays in memory until the process restarts, about 370 bytes for a long did:web, also after the
follow and the account are deleted. No cache or buffer counts it. With --cache-bytes 64MiB, a million such follows raise the heap above its limit,
and the garbage collector then quadruples the processor time of each commit. Imports are not limited by writes-per-account.
Cause: edgeSet.applyEvent and loadResult (internal/view/query/cache/edges.go:303) call accountid.Table.Intern for each subject, and that table never
removes an ID (internal/view/query/accountid/accountid.go:29).
Control: the same writes alternate between 400 subjects.
"""
from support import *

FOLLOW_COUNT, WARM_UP_COUNT, UPDATE_COUNT, PADDING = 200, 60_000, 300_000, ".".join(["x" * 60] * 4)
directory = start_node("directory")
relay = start_node("relay", directory, arguments=["--retention-bytes", "256MiB"])
view = start_node("view", directory, [relay], ["--cache-bytes", "64MiB", "--retention-bytes", "32MiB"])
host = start_node("host", directory, [relay], ["--view", view.url, "--retention-bytes", "256MiB"])
account = Account(host, "alice")


def build_update(index, subject_index):
    write = build_create(FOLLOW, format_tid(index % FOLLOW_COUNT), subject=f"did:web:n{subject_index}.{PADDING}.test")
    return {**write, "$type": "com.atproto.repo.applyWrites#update"}


def measure_live_heap_mib():
    require_setup(wait_for_view(view, account), "the view is behind")
    require_success(host.call_method("app.bsky.feed.getTimeline", token=account.token))
    time.sleep(5)
    profiles = [send_request(view.url + "/debug/pprof/heap?gc=1&debug=1", token=SECRET, timeout=30).content for _ in range(3)]
    return int(re.search(rb"# HeapAlloc = (\d+)", profiles[-1])[1]) // MIB


apply_writes(account, FOLLOW_COUNT, lambda index: build_create(FOLLOW, format_tid(index), subject=f"did:web:first{index}.test"))
measure_live_heap_mib()
apply_writes(account, WARM_UP_COUNT, lambda index: build_update(index, index % 400), thread_count=1)
first_mib = measure_live_heap_mib()
apply_writes(account, UPDATE_COUNT, lambda index: build_update(index, index % 400 if IS_CONTROL else 400 + index), thread_count=1)
apply_writes(account, FOLLOW_COUNT, lambda index: build_delete(FOLLOW, format_tid(index)))
last_mib = measure_live_heap_mib()
exit_with_verdict(last_mib - first_mib > 64, f"the account follows nobody, and the view's live heap has changed from {first_mib} to {last_mib} MiB")
