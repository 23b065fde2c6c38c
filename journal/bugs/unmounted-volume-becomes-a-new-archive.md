# An unmounted volume became a new archive

**Found by** a model-run review of the code, and shown on real processes.

**Symptom.** With the volume of `--archive file://` unmounted, a directory on an empty disk registered as a new service. A view read its archived takedowns as empty, and wrote new ones to the local disk.

**Cause.** The first request created the root, which succeeds under an empty mount point.

**Fix.** An absent or empty root is an outage if `/etc/fstab` lists its volume and that is not mounted, or if a note in the data directory or beside the key file shows that it has been used.
`--new-service` overrides the notes. `mumble restore` never creates it.

A marker inside the archive cannot help, since it disappears with the volume. Requiring an existing root would break every documented first start, and still accept a mount point that is the root.

**Second fix.** A new machine has neither the note nor, always, an entry in `/etc/fstab`. So a public service now needs proof instead of a lack of evidence: the root is a mount point, or is absent from a directory that is one, other than `/`.
Any other directory on its path could be an empty mount point. For another path, the operator creates anything inside the root, and the message names the command. A note inside the key file was rejected, because 2ed7ce04 would take it for a part of the key.

**Third fix.** `--allow-private-network` no longer exempts a node, because the indexers of a real view often have that flag. Refusing only an empty parent directory was rejected for the others: a trial in a new temporary directory looks the same.

**What remains.** A service on loopback, or with `--loopback-only`, is exempt, since a trial keeps its archive on the local disk. Its first start has exactly the inputs of a start under an empty mount point. So has a root
that is itself a missing mount point, directly inside another volume. A host is then still stopped by the directory or a relay that knows it.

**Cost.** One `mkdir` before the first start of a public service whose `file://` archive is deeper in its volume.

**Tests.** `TestUnmountedVolumeDoesNotBecomeANewArchive`, `TestMountTableShowsAnUnmountedVolume`, `TestPublicServiceOnANewMachineCreatesNoArchiveUnderAMountPoint`, `TestServiceOnAPrivateNetworkCreatesNoArchiveUnderAMountPoint`, `TestMountTableProvesAMountedVolume`.
`TestKnownIssueUnmountedVolumeBecomesANewArchiveOnANewMachine` shows what remains.
