# A second import at the reference PDS lost a record

## Found by

An independent, model-run test of the clients.

## How it showed

Two records had one CID, and one was deleted during a move. The new host then lacked the other, and could export nothing.

## Cause

The reference PDS applies an import as a difference, and deletes the block of each removed record. The command did not check the
result.

## Fix

After an import at a standard host, the command verifies that host's export. If it is incomplete, the command imports an empty
repository, then the whole one, and verifies again. All of that precedes the publication.

## Cost

One download of the repository for each import at a standard host.

## Tests

`TestMoveToReferenceHostKeepsASharedBlockAndReportsAForeignPreference`.
