# Two healthy members elect no leader

## Found by

An independent, model-run test of hosts.

## Symptom

Both followers crashed during a write. One restarted while the former leader still ran, and that leader then failed for good. The
two healthy members never served.

## Cause

The restarted member took the former leader's uncommitted entry as its vote floor, although its witness proved that it had never
acknowledged that entry.

## Fix

A member whose disk is proven current takes no vote floor. [Generations](witness-of-former-machine.md) replace the protection that
the floor gave against a wrong witness.

## Cost

None. After a reboot the wait remains, because the member may then have acknowledged the entry.

## Tests

`TestCurrentDisksDoNotWaitForAnUncommittedEntry`
