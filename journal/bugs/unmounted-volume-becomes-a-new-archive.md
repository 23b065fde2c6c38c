# An unmounted volume became a new archive

**Found by** a model-run review of the code, and shown on real processes.

**Symptom.** With the volume of `--archive file://` unmounted, a directory on an empty disk registered as a new service. A view read its archived takedowns as empty, and wrote new ones to the local disk.

**Cause.** The first request created the root, which succeeds under an empty mount point.

**Fix.** An absent or empty root is an outage if `/etc/fstab` lists its volume and that is not mounted, or if a note in the data directory or beside the key file shows that it has been used.
`--new-service` overrides the notes. `mumble restore` never creates it.

A marker inside the archive cannot help, since it disappears with the volume. Requiring an existing root would break every documented first start, and still accept a mount point that is the root.

**What remains.** A new machine without the note and without an entry in `/etc/fstab` has the same inputs as at a first start. A host is then still stopped by the directory or a relay that knows it.

**Tests.** `TestUnmountedVolumeDoesNotBecomeANewArchive`, `TestMountTableShowsAnUnmountedVolume`.
