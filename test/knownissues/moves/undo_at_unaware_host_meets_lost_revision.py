#!/usr/bin/env python3
"""Views meet the minimum revision of a lost write, if a did:web returns to a host that has not noticed its departure.

Trigger: a did:web moves from A to B, its owner publishes A's document again and posts "lost" there, and then publishes B's document again,
activates the account at B, and posts. No node fails. The same follows one undone move that was activated with skipPreviousHost.
Expected: 412 NotYet for the revision of "lost". Got: 200 without the post, from a view that missed that stay. Also at 2ed7ce04.
docs/unpreventable.md lists this case ("a did:web whose move the view has missed"). With STAY_SECONDS=75, B notices by itself.
Cause: nothing tells B of the first undoing, so its account is still active. activateAccount (internal/host/identities/arrival.go) then
starts no stay, and B's next commit links to its own previous one. 67c2bcbc covers only an account with HasDeparted.
Control: refreshIdentity makes B notice its departure.
"""
from support import *

DOCUMENT_PATH = "/.well-known/did.json"
directory, relay, running_view, first_host = start_network()
second_host, identity = start_node("host", directory, [relay]), WebIdentity("alice")


def activate_and_post(account, document, text):
    identity.server.documents[DOCUMENT_PATH] = document
    require_success(account.call_procedure("com.atproto.server.activateAccount"))
    account.create_post(text)
    return wait_for_head(running_view, account)


account = identity.create_active_account(first_host)
first_document = identity.server.documents[DOCUMENT_PATH]
activate_and_post(account, first_document, "first")
moved = copy_account(account, second_host, "alice")
identity.publish_host_key(moved)
second_document = identity.server.documents[DOCUMENT_PATH]
activate_and_post(moved, second_document, "second")
lost_rev = activate_and_post(account, first_document, "lost")
time.sleep(float(os.environ.get("STAY_SECONDS", 2)))
if IS_CONTROL:
    require_success(second_host.call_method("com.atproto.identity.refreshIdentity", {"identifier": account.did}))
    time.sleep(2)
activate_and_post(moved, second_document, "later")
empty_view = start_node("view", directory, [relay])
wait_for_head(empty_view, moved, 40)
statuses = [moved.get_feed(view, lost_rev).status for view in (running_view, empty_view)]
exit_with_verdict(200 in statuses, f"the running and the empty view answer the lost revision with {statuses}; the host has {moved.list_host_texts()}")
