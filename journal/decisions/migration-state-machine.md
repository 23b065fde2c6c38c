# Migration as one state machine

## Problem

With the move's directory request delayed, `activateAccount` on the old host succeeded, a post was acknowledged, the move
then took effect, and the post was gone. `--abort` had the same fault. The old host canceled a move by publishing an empty
operation on the same predecessor. That cancels only what the host's own key has signed. The command signs with the owner's
key, which outranks the host's, so its move nullified the cancellation for another 72 hours. The host never saw that
operation: the command fenced it by requesting a second, unused signature. The rules were spread over three flags on the
host and a sequence of calls in the client, and nothing stated when a move was dead.

## Options

| Option | Why not |
|---|---|
| Always let the old host sign | It needs the old host's password or an emailed code for every move, and fails if the host's key is not listed. |
| Let the writes follow the account: copy again after the move | The new host would sign over commits issued after the old epoch ended, which P2 forbids. Kept only for standard hosts, which have no fence. |
| Stay fenced for 72 hours whenever a higher key exists | Every canceled move by a standard tool would stop an account for three days. |
| Fence with a token that names the predecessor and the signer | Sound, but only our own client would send it. |
| Fence with the signed operation itself | Chosen. It authorizes itself, so the new host can present it on behalf of any tool. The old host could publish it early, but a hostile old host can withhold writes anyway. |

A move is (predecessor, signer). Whether it can still take effect is decided by the directory's own chain code, not by a
copy of its rules. An abort publishes another operation of the same pair, so exactly one of the two is accepted. It must not
use a higher key than the move's: that would nullify a move that had just been published, with the new host's writes.

## The model

`handover/model_test.go` drives the real transitions of both hosts, the client's planner and the directory's chain. Every
request stays in the network for ever. The client can be killed around each request, and then resumes or aborts. Another
device activates the old host at any time, and the owner may nullify the move.

The largest run had 2 writes, 2 migrations and 4 operations: 595,548 states with the owner's key (23 s on a busy machine) and
139,960 with the host's, without a violation. The test uses four smaller bounds and takes 5 s. Seeded defects:

| Defect | Shortest counterexample |
|---|---|
| The host trusts its own cancellation (the released rule) | 13 events; a write is lost |
| The same, and abort only reactivates | 11 events; an aborted move takes effect |
| Activation has no precondition | 11 events; a delayed `importRepo` replaces the last copy |
| Deactivation has no precondition | 11 events; a delayed request hides the account on its new host |

The last two were also in the released code. They were found while listing the requests for the model, and gave `minRev`,
`expectedOperation` and `onlyIfMoved`. Refusing any older import would have been simpler, but an owner who distrusts the old
host imports an older backup on purpose.

The model leaves out standard hosts, blobs, recovery from a backup and the passing of 72 hours. A tool that signs with the
owner's key and publishes directly tells no host, so the old host still accepts writes until it reads the directory.
The new host then refuses to activate without the owner's decision.

## What the model missed

An independent check restored the new host in the middle of a move, and the rerun activated an empty repository. In the model an
empty repository has revision 0. The real host signs its placeholder at sign-up, so that revision was later than `minRev`. A
placeholder now counts as revision 0, the client uploads missing blobs again before it activates, and the old host does not erase
its copy in favor of an empty one.

## Silence of the previous host

The new host used to skip a previous host that did not respond, so a restart at the wrong moment lost the last writes, and
without an import it activated an empty repository. Always failing would keep standard tools from leaving a dead host.
It now skips only if there is an import and the owner's own key signed the move. A host that signed it was alive just before.

## Erasing the old copy

Deleting at the end of the command was rejected. The move can be nullified for 72 hours, skipped blobs exist nowhere else, and
a standard relay with a stale identity could forward the old host's deletion. The old host waits out that time, and then
needs the new host to show a later revision.
