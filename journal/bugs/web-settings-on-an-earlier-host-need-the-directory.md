# The browser's settings needed the directory on a host of an earlier release

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** Mutes and preferences failed on a host of release e71e2c6 while the directory was down.

**Cause.** [A failed read of the version stopped the write](web-settings-without-a-version.md), although that host has no version.

**Fix.** The browser writes without a version after the host's directory error, which `versionOnly` avoids on a current host. The error has no code of its own, so its message is matched.

**Cost.** If the directory hangs, such a write waits 15 s.

**Tests.** In `test/browser`: "a mute is sent to a host of an earlier release while the directory is down".
