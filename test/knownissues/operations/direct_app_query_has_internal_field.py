#!/usr/bin/env python3
"""The result of an app's query has the internal field omitMutedFrom, if a client reads the view directly with a service token.

Cause: appendResult in internal/view/query/apphost/queries.go cannot tell that client from a host of an earlier release, which needs the field.
--control reads without a token.
"""
from support import *

METHOD = "social.mumble.event.getEvents"
directory, relay, view, host = start_network(view_arguments=["--app", "events"])
account = Account(host, "alice")
wait_for_head(view, account)
token = require_success(host.call_method("com.atproto.server.getServiceAuth", token=account.token, aud=f"did:web:localhost%3A{view.port}", lxm=METHOD))["token"]
result = require_success(view.call_method(METHOD, token=None if IS_CONTROL else token))
exit_with_verdict("omitMutedFrom" in result, f"the result is {result}")
