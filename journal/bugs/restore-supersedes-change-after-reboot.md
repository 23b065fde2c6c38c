# A restore supersedes a change made after one reboot

**Found by** an independent, model-run test of the fixes of restores.
After a backup, a host reboots with a relay down, and a password changes. The host is restored under `--recovery-timeout`.
Two changes of the account before the relays return make the replaced password valid again.

**Cause.** From the code: the backup has no `Interim`, so both histories add `firstInterimStep` to the same `IssuedAt`. The relay keeps the longer history.

**Open.** No fix was attempted.

**Test.** `TestKnownIssueRestoreSupersedesAChangeAfterARebootWithoutARelay`.
