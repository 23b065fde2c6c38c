#!/usr/bin/env python3
"""A relay's listReposByCollection lists the active accounts that have such a record, and a failing host is asked again at the end.

Trigger: a host that has joined by requestCrawl answers each listReposByCollection with no account and a new cursor. Its URL sorts before an honest host's.
Expected: a client that follows the cursors and repeats after 503 receives the honest host's account, here within 100 s.
Got: 503 after each 15 s, without an end, while the relay sends that host thousands of requests. No later host is ever listed.
Cause: a page with an advancing cursor keeps its host first, with no bound on its pages or time (internal/relay/collections.go:207).
In the control that host returns no cursor.
"""
import itertools
from support import *

directory = start_node("directory")
relay = start_node("relay", directory)
mock_host, page_numbers = start_mock_server(), itertools.count()
build_response = mock_host.build_response
mock_host.build_response = lambda method, parameters: (
    (200, {"repos": [], "cursor": "" if IS_CONTROL else str(next(page_numbers))}) if method == "listReposByCollection" else build_response(method, parameters))
mock_url = mock_host.url.replace("localhost", "127.0.0.1")
require_success(relay.call_method("com.atproto.sync.requestCrawl", {"hostname": mock_url}))
account = create_account(start_node("host", directory, [relay]), "alice")
account.create_post("hello")
wait_for_head(relay, account)
dids, statuses, cursor, deadline = [], [], "", time.time() + 100
while account.did not in dids and time.time() < deadline:
    response = relay.call_method("com.atproto.sync.listReposByCollection", timeout=40, collection=POST, cursor=cursor)
    statuses.append(response.status)
    if response.status == 200:
        dids, cursor = dids + [repo["did"] for repo in response.body["repos"]], response.body.get("cursor", "")
    time.sleep(0.2)
exit_with_verdict(account.did not in dids, f"statuses {statuses[:10]}, {len(dids)} accounts, and {mock_host.count_requests('listReposByCollection')} requests to that host")
