#!/usr/bin/env python3
"""nginx refuses a second copy of deploy/nginx.conf, as one machine with a host and a view needs.

Trigger: two copies of the file, with different ports and server names.
Cause: each copy defines both upstreams, mumble_host and mumble_view.
--control installs one copy.
"""
from support import *

node = types.SimpleNamespace(port=allocate_port())
sites = [format_site(allocate_port(), [node]).replace("host.example.com", name) for name in ["host.mumble.test", "view.mumble.test"][:1 if IS_CONTROL else 2]]
result = subprocess.run([*write_nginx_config(sites), "-t"], capture_output=True, text=True)
require_setup(result.returncode == 0 or re.search("duplicate|already declared", result.stderr), result.stderr)
exit_with_verdict(result.returncode != 0, result.stderr.strip())
