# A delayed profile, preference or mute of the browser undid a later change

**Found by** an independent, model-run test of the clients.

**Symptom.** A proxy answered 502 to a write of the profile, and delivered it after the retry and a later edit. The earlier name returned.
Preferences and mutes did the same after the user repeated them.

**Cause.** These writes had no request ID. `swapRecord` and `swapVersion` compare content, so they match again once a change is undone.

**Fix.** The profile's retries have one request ID and one record, and so has a failed save that the user repeats in the same tab.
Preferences and mutes send `Mumble-Expected-Version`, which the host already checks for each of their writes.

**Limit.** The version comes from `checkAccountStatus`, which needs the directory. If it does not answer within 3 s, the write is sent
without the header. That has [since been fixed](web-settings-without-a-version.md).

**Cost.** One more request for each preference or mute.

**Tests.** In `test/browser`: "a delayed profile write that the … has repeated does not undo a later edit", "a delayed … does not undo a
later change".
