#!/usr/bin/env python3
"""A rebuilt partition inherits the takedowns of another view that has the same secret and archive.

Trigger: two views share one secret and one archive, and the first takes an account down. The indexer of the second loses its
disk, and is rebuilt at another URL.
Cause: only the secret and the archive identify the view of an empty partition.
--control gives the second view its own secret.
"""
from support import *

archive_arguments, other_secret_file = create_archive_arguments(), WORK_DIRECTORY + "/other-secret"
write_random_secret(other_secret_file)
directory = start_node("directory")
relay = start_node("relay", directory)
account = Account(start_node("host", directory, [relay]), "alice")
account.create_post("visible")


def start_view(secret_path):
    """Returns an indexer and its query node."""
    indexer = start_node("indexer", directory, [relay], ["--slots", "0-1023", "--group-secret-file", secret_path, *archive_arguments])
    return indexer, start_node("view", arguments=["--indexer", indexer.url, "--group-secret-file", secret_path])


second_secret_file = other_secret_file if IS_CONTROL else SECRET_FILE
(_, first_view), second_nodes = start_view(SECRET_FILE), start_view(second_secret_file)
wait_for_head(first_view, account)
run_admin_command(first_view, "takedown", account.did)
require_setup(wait_until(lambda: list_feed_texts(account.get_feed(second_nodes[1]))), "the second view lacks the post before its rebuild")
for node in second_nodes:
    node.kill_process()
_, rebuilt_view = start_view(second_secret_file)
require_setup(wait_until(lambda: list_feed_texts(response := account.get_feed(rebuilt_view)) or response.body.get("error") == "AccountTakedown"), account.get_feed(rebuilt_view))
response = account.get_feed(rebuilt_view)
exit_with_verdict(response.status != 200, f"the rebuilt second view answers {response}")
