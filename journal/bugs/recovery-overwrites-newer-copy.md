# A recovery overwrote a newer copy on a former host

## Found by

An independent, model-run test of the clients.

## How it showed

A return with `--from-backup` to a host that still had a later copy erased that copy's posts, drafts and mutes.

## Cause

The import did not look at what the new host held.

## Fix

A newer repository is downloaded, and the command fails and names both choices. With the same repository, the host's preferences
are kept, since it stored them no earlier than the backup did.

## Attempts and wrong guesses

Always keeping the newer copy would be wrong if it holds a thief's deletions. `checkAccountStatus` cannot give the revision,
because the reference PDS reports the time of its last import there.

An independent, model-run test of this fix found that the copy of an aborted move also has the backup's repository, and older
preferences. They are now kept only if that host signed the commit.

## Cost

The owner runs the command twice.

## Tests

`TestRecoveryDoesNotOverwriteANewerCopyOnAFormerHost`.
