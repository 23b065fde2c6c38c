#!/usr/bin/env python3
"""Once any host policy was set, cached reads that refer to an absent account give 503 while the indexer is down.

Trigger: an unrelated host was banned and unbanned. A feed quotes a post of an account that the view does not have, and is cached.
  The indexer is killed (--pause: SIGSTOP) 1.5 s after the last read.
Expected: 200 from the cache, as publishCell's comment says ("the absence is kept while a feed is down").
Got: 503 for the whole feed throughout the outage.
Cause: internal/view/query/cache/publish.go gives the absence a lifetime of 1 s. snapshot.hasDiscarded keeps an expired one only if
  areFeedsHealthy is false, but only publishSnapshot computes that field, and no batch arrives while the only partition is down.

--control leaves out the policy. --busy reads the feed continuously before the fault, which also passes.
"""
from support import *

directory = start_node("directory")
relay = start_node("relay", directory)
indexer = start_node("indexer", directory, [relay], ["--group-secret-file", SECRET_FILE])
view = start_node("view", arguments=["--group-secret-file", SECRET_FILE, "--indexer", indexer.url, "--web-directory", directory.url])
unrelated_url = f"http://localhost:{allocate_port()}"
for command in [] if IS_CONTROL else ["ban-host", "unban-host"]:
    require_admin_command(view, command, unrelated_url)
alice = Account(start_node("host", directory, [relay]), "alice")
absent_post = {"uri": f"at://did:plc:{'a' * 24}/{POST}/3kaaaaaaaaaa2", "cid": alice.create_post("plain")["cid"]}
require_success(alice.create_record(POST, text="quote", embed={"$type": "app.bsky.embed.record", "record": absent_post}))
wait_for_head(view, alice)
time.sleep(1)
require_setup(len(list_feed_texts(alice.get_feed(view))) == 2, "the feed is incomplete")
for _ in range(30):
    time.sleep(0.05)
    if "--busy" in sys.argv:
        alice.get_feed(view)
indexer.process.send_signal(signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL)
statuses = []
failed_at = time.time()
while time.time() - failed_at < 12:
    time.sleep(0.1)
    response = alice.get_feed(view)
    if not statuses or statuses[-1][1] != response.status:
        statuses.append((round(time.time() - failed_at, 1), response.status))
indexer.kill_process()
exit_with_verdict(any(status != 200 for _, status in statuses), f"(seconds, status) at each change: {statuses} {response.body.get('message', '')}")
