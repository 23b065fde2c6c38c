#!/usr/bin/env python3
"""`mumble doctor` passes the crawling check of a host whose commits its relay throttles.

Trigger: `admin throttle-host HOST 1KiB`, and records beyond that rate.
Cause: getHostStatus, which doctor reads, stays "active" while the relay drops commits over the quota.
--control bans the host instead.
"""
from support import *

RECORD_COUNT = 50
directory = start_node("directory")
relay = start_node("relay", directory)
host = start_node("host", directory, [relay])
account = Account(host, "alice")
wait_for_head(relay, account)
run_admin_command(relay, *(["ban-host", host.url] if IS_CONTROL else ["throttle-host", host.url, "1KiB"]))
for index in range(RECORD_COUNT):
    require_success(account.create_record("com.example.note", text=os.urandom(10_000).hex()))
commit_count = sum(header.get("t") == "#commit" for header, _ in read_stream(relay, 0))
require_setup(commit_count < RECORD_COUNT, f"the relay published {commit_count} commits")
output = run_command("doctor", "--admin-token-file", SECRET_FILE, host.url)[1]
require_setup("crawl" in output.lower(), output)
exit_with_verdict(not re.search("throttled|throttles|banned|bans", output), f"the relay published {commit_count} of {RECORD_COUNT} commits, and doctor prints:\n{output}")
