# One of eight concurrent mutes in the browser got `InvalidSwap`

**Found by** an independent, model-run test of the fixes of the clients.

**Cause.** Each mute advances `migrationVersion`, and so invalidates the others in flight. Each had five attempts. A repeated
attempt could also follow a later unmute. Only `putPreferences` was queued.

**Fix.** The queue, and the lock that excludes other tabs, are in `writeInOrder`, which all of these requests use. A queued request fails if another account has signed in.

**Cost.** A mute waits for the earlier ones, each up to its timeout. The tabs of a view without HTTPS have no common lock, and still compete. The loser gets a visible error after [ten attempts](web-post-fails-beside-mutes.md), and no acknowledged mute is lost.

**Test.** In `test/browser`: "concurrent mutes of two tabs all succeed, and the last change of an account is final".
