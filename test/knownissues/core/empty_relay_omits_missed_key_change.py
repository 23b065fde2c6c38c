#!/usr/bin/env python3
"""A relay that starts empty publishes no `#identity` for a key rotation or a move that it has missed, and nothing for a missed tombstone.

Trigger: while the relay is down, alice rotates her signing key and bob's identity is tombstoned. The relay starts on an empty disk with its archive.
Expected: `#identity` for both and `#account` deleted for bob, as from a relay that keeps its disk (the control).
Got: only a `#sync` under a key that subscribers were never told to fetch, and no event of bob, whom they keep showing.
Cause: the engine announces an identity only as a change of a stored account, and the archive's "published" object (internal/relay/published.go) has no position in the directory.
"""
from support import *

directory = start_node("directory")
relay = start_node("relay", directory)
host, rotation_key = start_host(directory, [relay]), interop.SigningKey()
alice, bob = Account(host, "alice"), create_account(host, "bob", recoveryKey=rotation_key.did_key)
for account in (alice, bob):
    account.create_post("first")
    wait_for_head(relay, account)
wait_for_archive()
last_seq = read_stream(relay, 0)[-1][1]["seq"]
relay.kill_process()
require_success(alice.call_procedure("social.mumble.server.rotateSigningKey"))
tombstone = {"type": "plc_tombstone", "prev": send_request(f"{directory.url}/{bob.did}/log/audit").body[-1]["cid"]}
require_success(send_request(f"{directory.url}/{bob.did}", {**tombstone, "sig": interop.encode_base64url(rotation_key.sign_message(interop.encode_cbor(tombstone)))}))
if not IS_CONTROL:
    destroy_machine(relay)
relay.start_process()
wait_for_head(relay, alice)


def list_new_types(account):
    return [event_type for event_type, body in list_events(relay, account.did) if body["seq"] > last_seq]


is_complete = wait_until(lambda: "#identity" in list_new_types(alice) and "#identity" in list_new_types(bob), 15)
exit_with_verdict(not is_complete, f"new events of the rotated account: {list_new_types(alice)}; of the tombstoned one: {list_new_types(bob)}")
