# `mumble up` waited for the archive of a deleted network

**Found by** an independent, model-run test of the fixes to restores, on real processes.

**Symptom.** After `mumble up --archive-key-file KEY` and the deletion of its data directory, the same command never became ready. Its nodes advised `--new-service`, which `mumble up` lacks.

**Cause.** The [check for an unmounted volume](unmounted-volume-becomes-a-new-archive.md) keeps a note beside the key. That note outlived the network, and named the archive inside the deleted directory.

**Fix.** In an empty data directory, `mumble up` removes its archive from that note.

**Cost.** There, only `/etc/fstab` reveals an unmounted volume. A single service still needs `--new-service` once after its archive is deleted, since an unmounted volume gives it the same inputs.

**Test.** `TestNewNetworkCreatesAnArchiveInPlaceOfADeletedOne`.
