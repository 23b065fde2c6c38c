# Checking restores, status changes, interrupted moves and subscriptions

## Problem

Release bbd5010 passed every fault workload, and still lost writes and gave wrong answers where procedures meet. The workloads ran
none of those procedures, and the checker exempted an account from all checks of omissions once its status had changed at any time.

## Design

- **A restore may lose nothing.** A write that only the lost disks held cannot return, so the checker could either allow the loss of an
  unknown suffix, or the fault could exclude one. The first would also have accepted the known bugs, which lose a suffix. The fault
  therefore holds back writes until a relay has every acknowledged one, and P1 applies unchanged. It does not test a restore with writes in flight.
- **Status is ordered by receipts.** A status has no revision, but a write that was sent after a change was acknowledged has one. A response
  at that revision or later must not reflect the earlier status. A status may be early, because takedowns overtake commits. No commit follows a
  deactivation, so that rule cannot see an account that returns; a second one forbids a node to show an account that it has hidden, unless a reactivation was sent.
- **A subscriber is a transactional consumer.** It records only the messages that a cursor followed, and resumes there. Its connections then
  form one stream, in which any repeat or gap is a violation, and the checker needs no model of cursors.
- **The move's request is delayed in the client's transport**, not between the new host and the directory. That needs no proxy and works on many machines.
  A delay behind the new host is not covered here.
- **Merged writes** must name one commit, be sent before it or a later one was acknowledged, touch distinct paths, and together give the signed root.

## Results

`mumble bench --binary` with the nodes of bbd5010, then `mumble check`; one run each on a shared 32-core machine, with shortened timeouts.
With the fixes, all eight had no violation, at a load average above 200.

| Workload | Bug in bbd5010 | Violations, among others |
|---|---|---|
| `interrupted-migration-quick` | Writes after a reactivation are lost; an aborted move takes effect | export differs 6; identity change lost 1 |
| `restore` | Nothing is recovered above 10,000 commits of an account | export differs 1, view did not converge 1 |
| `restore-host-group-quick` | A group skips recovery | export differs 341, broken chain 106, inactive account shown again 3 |
| `restore-host-quick` | Hidden accounts return | status change lost 3 of 3, export differs 1 |
| `restore-directory-quick` | Views stop for good | identity change lost 2 of 2, view did not converge 60 |
| `status-changes-quick` | A reactivated account is hidden at its new revision | status differs 32, feed skips an item 30 |
| `old-view-disk-quick` | An old disk answers at once | revision decreased 1,133 |
| `subscriptions-quick` | Snapshots mix revisions; cursors repeat commits | copy differs 43, repeated commit 132 |

The load generator's own checks passed the last two. The old disk needed no new rule or fault, only a schedule that combined three existing faults.

## What failed at first

- The first `subscriptions` run found 82 repeated commits but no mixed snapshot. It made only 4 rotations and 34 commits of the rotating account, and every
  subscriber was offline half of the time. One now stays connected, and two accounts rotate for longer.
- The final export's `active` came from the load generator's model, not from the host, so a republished account could not have been seen there.
- Records were hashed through indigo's `atdata`, which converts a legacy blob reference to the typed form, and decoded without a view's limits.
  An audit would have reported a faithful view as wrong. Both now use the CBOR library directly.

## Limits

The history has no host stream, so it sees reused sequence numbers only through their effects. The directory's backup lacks key rotations, not sign-ups.
