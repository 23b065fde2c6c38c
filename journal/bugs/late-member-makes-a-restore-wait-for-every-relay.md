# One late member made a later restore wait for a dead relay

**Found by** an independent, model-run test of the fix for [a restore during an upgrade](restore-during-upgrade-skips-relay.md).

**Symptom.** Three members with the default `--archive-commits sync` were restarted, one a few seconds after the others. After the loss of all disks, the restored host served nothing while one of its relays was down. It should have waited 10 s.

**Cause.** The leader stored that all members wait for the archive only when its term began. A member that had not announced its mode by then, as after a staggered start or at the end of a rolling upgrade, counted as asynchronous for the whole term.

**Fix.** The leader compares the stored mode with the announcements every second. It thus also withdraws it when a member returns with `async` or with 2ed7ce04.

**Cost.** One read of a row each second, and one small command for each change. A member that has been down since the leader's process started still counts as asynchronous.

**Test.** `TestStoredArchiveModeFollowsAMemberThatStartsDuringTheTerm`.
