# A relay's archive lifted a later ban

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** A relay started with `--no-archive` during an outage, and banned a host. At its next start with the archive, the ban was gone. A ban that the archive had refused was lost in the same way at a restart.

**Cause.** Policies had no version, so the archive's copy replaced the disk's at every start.

**Fix.** Each setting of a policy has the time of the operator's last change, and a start gives both sides the later one. One version for the whole policy would let a new quota on an empty disk lift an archived ban.
Refusing to start without the archive would have removed the only way past an outage after a reboot.

**Cost.** The stored JSON has a new member, which earlier releases ignore. A policy without it loses to the archive, as before.

**Test.** `TestPolicyFromAStartWithoutTheArchiveIsKeptAndArchived`.
