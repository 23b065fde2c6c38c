# The former group served beside a restored host

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** All members lost power, a backup was restored elsewhere, and the members booted again. Both acknowledged writes.

**Cause.** The former group took the restored host's commits for its own lost ones, and caught up.

**Fix.** A restore starts a generation, which every later seal names, and issues a few seals at once. A group that finds a later
generation at a relay does not finish its recovery. One that is running asks its relays for their cursors every second, reads the
seals of one that is ahead, and its leaders then exit. A relay cannot forge a seal, so it can stop no host.

**Rejected.** Asking the public URL proves nothing when it does not answer, whereas a reboot waits for the relays anyway. The
directory has no entry for a host.

**Left.** A former group that runs and reaches no Mumble relay cannot learn of the restore. One that does takes about a second.
Two remedies were considered, and not built. A lease from a relay would stop every host's writes while its relays are down, which is far more
common. Rotating every key in the restore would make the directory tell the former group, but not one that is cut off from that too.

**Cost.** A field of seals, in format 4. A copy of a disk from before a restore no longer starts with `--relay`.

**Tests.** `TestFormerDiskDoesNotServeAfterARestore`. Expected to fail:
`TestKnownIssueFormerGroupWithoutARelayAcknowledgesWritesAfterARestore`.
