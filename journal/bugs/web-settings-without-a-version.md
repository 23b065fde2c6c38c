# The browser sent preferences and mutes without a version

**Found by** the model that wrote [the earlier fix](web-delayed-settings-undo-later-ones.md).

**Symptom.** If `checkAccountStatus` failed or took 3 s, the write had no version, and could undo a later one.

**Cause.** That method needs the directory, whose outage must not stop the write.

**Fix.** With `versionOnly`, the host answers without the directory. If the read fails, the write is not sent, unless the host refuses the method.

**Cost.** None, after [a correction](web-settings-on-an-earlier-host-need-the-directory.md) for hosts of earlier releases.

**Tests.** `TestMigrationVersionIsReadableWithoutTheDirectory`, and in `test/browser`: "a mute is not sent if its version cannot be read".
