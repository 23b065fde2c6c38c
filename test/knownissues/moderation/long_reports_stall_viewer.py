#!/usr/bin/env python3
"""A viewer can read the reports, and excess work delays only whoever caused it.

Trigger: three accounts each send their daily 100 reports, with a reason of 20,000 letters and no space, which is within the limits.
Expected: `mumble admin reports` takes about as long for a viewer as for a moderator.
Got: about 0.3 s for a moderator, and 20 s of the host's processor time for a viewer: 7 s for each account and day, until the reports expire after 180 days.
Cause: the redaction reads two rows of the store for every offset in each run of letters (internal/host/administration/redaction.go:71).
The control has a space after each word.
"""
from support import *

directory = start_node("directory")
host = start_node("host", directory)
reason = "spam " * 4000 if IS_CONTROL else "spam" * 5000
for account in create_accounts(host, "reporter", 3):
    for _ in range(100):
        response = account.call_procedure("com.atproto.moderation.createReport", {
            "reasonType": "com.atproto.moderation.defs#reasonSpam", "reason": reason, "subject": {"$type": "com.atproto.admin.defs#repoRef", "did": account.did}})
        require_setup(response.status in (200, 400), response)
durations = {}
for role in ("moderator", "viewer"):
    token_path = os.path.join(WORK_DIRECTORY, role)
    with open(token_path, "w") as token_file:
        token_file.write(require_admin(host, "token", "create", role, "--role", role))
    start_time = time.time()
    require_admin(host, "reports", token_file=token_path)
    durations[role] = round(time.time() - start_time, 1)
exit_with_verdict(durations["viewer"] > max(5, 10 * durations["moderator"]), f"seconds by role: {durations}")
