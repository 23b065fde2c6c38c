# `post` waited for a paused member, and `UploadBlob` failed at a stopped one

**Found by:** an independent, model-run test of clients.

**Symptom:** Both failed although the other members served.

**Cause:** Only reads watched a member's health while they waited. A body that cannot be rewound was never sent elsewhere, even if no byte of it had
been read.

**Fix:** A write with `Mumble-Request-Id` fails once its member stops answering health checks, and the client's own retry goes to another. An unread
body moves on after a failed dial.

**Rejected or failed:** Repeating the write inside the transport would hide from the client that an attempt may have taken effect, so a later refusal
would look final.

**Cost:** A write that waits for over 500 ms causes health checks.

**Test:** `TestWriteWithARequestIDLeavesAPausedMember`, `TestStreamedBodyMovesFromAStoppedMember`.
