#!/usr/bin/env python3
"""The dashboard's events lose the exit that began a node's crash loop.

Trigger: the relay of `mumble up` is killed after each restart, until the node has more events than the page keeps.
Cause: logEvent in internal/cli/monitor/dashboard.go drops the oldest event of the node that has the most.
It takes about two minutes, because of the restart delay. --control kills the relay three times.
"""
from support import *

MAX_KILL_COUNT, manifest_path = 3 if IS_CONTROL else 45, WORK_DIRECTORY + "/network/cluster.json"
supervisor = start_command("up", "--data-dir", os.path.dirname(manifest_path), "--base-port", "0", "--hosts", "1", "--relays", "1", "--views", "1", "--seed-accounts", "0")
threading.Thread(target=supervisor.stdout.read, daemon=True).start()
atexit.register(lambda: (supervisor.terminate(), supervisor.wait()))
require_setup(wait_until(lambda: os.path.exists(manifest_path), 45), "`mumble up` wrote no cluster.json")


def read_manifest():
    with open(manifest_path) as manifest_file:
        return json.load(manifest_file)


def get_relay():
    return next(node for node in read_manifest()["nodes"] if node["role"] == "relay")


def read_page():
    return send_request(read_manifest()["dashboard"] + "/").content.decode()


for kill_count in range(1, MAX_KILL_COUNT + 1):
    relay = get_relay()
    require_setup(relay["pid"] > 0, relay)
    os.kill(relay["pid"], signal.SIGKILL)
    require_setup(wait_until(lambda: get_relay()["pid"] not in (0, relay["pid"]) and f"({kill_count} in all)" in read_page()), f"the page lacks exit {kill_count}")
    if "(1 in all)" not in read_page():
        break
exit_with_verdict("(1 in all)" not in (page := read_page()), f"after {kill_count} exits, the page lists the exits {re.findall(r'([0-9]+) in all', page)}")
