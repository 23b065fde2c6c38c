# The order of a migration

## Problem

The standard order is export, import, change the directory, activate, and deactivate the old account last. Every write that the old
host acknowledges after the export is lost. The command must lose none, also when it is killed, and with a standard host on either side.

## Options

| Option | Result |
|---|---|
| The new host fetches the rest from the old one when it activates | Works only between Mumble hosts, and fails if the old host dies after the directory changed. It also takes data from a host whose epoch has ended. Not used by the command. |
| Stop writes, then copy once | Correct, but writes are refused during the whole copy, blobs included. |
| Copy, stop writes, copy what changed, then change the directory | Chosen. |

The first two were only reasoned about. With the third, 100,000 posts move in 2.5 s, of which writes are refused for 1.1 s
(`BenchmarkMigration`, mean of 3, loopback, 4 cores of a shared machine with a load average above 100). That time is a second full
transfer of the repository, because the standard `importRepo` is the only way in. It is skipped if the head has not changed.

Stopping writes, the last copy and the directory change are one step, repeated as a whole. As three saved steps, a user who
reactivated the old account between two runs would resume after the fence, and lose writes.

A Mumble host stops writes when it signs a move, which keeps the account visible. A standard host has to be deactivated. The
reference PDS checks deactivation before its transaction, so a write can commit just afterwards; the head is compared once more
before activation. That narrows the window and does not close it.

## Who signs

The user's key signs whenever the identity lists it, even after the old host has signed for the sake of its fence: a host with two
rotation keys could nullify what its lower one signed. All other rotation keys are removed unless the user names them. Asking the old
host which keys are its own would let it hide one.

Without the old host there is no service token for `createAccount`. The user's key first publishes a signing key derived from
itself, together with the new host's URL, and signs the token with that. Deriving it means that a kill cannot lose it.

## What the tests found

`TestMigrationSurvivesKillAfterEveryAction` kills a run after each request and each save, in four configurations, and resumes it
under concurrent writes. It passed at once. The command test found what it had missed: a move that starts with the old host, loses
it, and continues from a backup would have imported the backup over a newer copy. An import now never lowers the revision.

`test/peers` moves an account away from `@atproto/pds` 0.7.3 with an emailed code, back to its deactivated account, and away again.
After activation the reference keeps the old key's signature; an empty `applyWrites` makes it
sign, and is safe to repeat.
