#!/usr/bin/env python3
"""`mumble status` prints the HTML error page of a proxy as the state of a node.

Trigger: the host behind deploy/nginx.conf is down. --control names the host itself.
"""
from support import *

directory, host = start_node("directory"), Node("host")
_, output = run_command("status", "--directory", directory.url, "--host", host.url if IS_CONTROL else start_nginx([host]))
require_setup(str(directory.port) in output, output)
exit_with_verdict("<html" in output, output)
