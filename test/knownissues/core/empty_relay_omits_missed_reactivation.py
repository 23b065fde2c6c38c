#!/usr/bin/env python3
"""A relay that starts empty with its archive publishes neither a reactivation nor a handle change that it has missed.

Trigger: the relay has published alice's deactivation, and goes down. Alice reactivates and bob changes his handle. The relay starts on an empty disk.
Expected: `#account` with active=true and `#identity`, as from a relay that keeps its disk (the control).
Got: no event. Subscribers keep alice hidden, although the relay lists her as active.
Cause: internal/relay/published.go (removeRepeated) drops all events of an active account whose revision is not above the host's mark.
"""
from support import *

directory = start_node("directory")
relay = start_node("relay", directory)
host = start_host(directory, [relay])
alice, bob = Account(host, "alice"), Account(host, "bob")
alice.create_post("first")
wait_for_head(relay, alice)
wait_for_head(relay, bob)
require_success(alice.call_procedure("com.atproto.server.deactivateAccount"))
require_setup(wait_until(lambda: any(body.get("active") is False for _, body in list_events(relay, alice.did))), "the relay did not publish the deactivation")
wait_for_archive()
last_seq = read_stream(relay, 0)[-1][1]["seq"]
relay.kill_process()
require_success(alice.call_procedure("com.atproto.server.activateAccount"))
require_success(bob.call_procedure("com.atproto.identity.updateHandle", {"handle": format_handle(host, "robert")}))
if not IS_CONTROL:
    destroy_machine(relay)
relay.start_process()
wait_for_head(relay, alice)


def list_new_types(account):
    return [event_type for event_type, body in list_events(relay, account.did) if body["seq"] > last_seq]


is_complete = wait_until(lambda: "#account" in list_new_types(alice) and "#identity" in list_new_types(bob), 12)
exit_with_verdict(not is_complete, f"new events of the reactivated account: {list_new_types(alice)}; of the renamed one: {list_new_types(bob)}")
