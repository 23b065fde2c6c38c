# A repeated upload overwrote an account that another device had moved

## Found by

An independent, model-run test of the clients.

## How it showed

A proxy delayed the `importRepo` or `putPreferences` of one device, while the owner completed the move on another and wrote on the new host.
The host refused the delayed request. The command sent it again, and the later posts or preferences were lost.

## Cause

`CallInOrder` read the new `migrationVersion` and repeated the call. The version ordered requests, but nothing checked that their data was still current.

## Fix

`checkUploadIsCurrent` runs between each read of the version and the upload. It refuses if the directory names another host than at the start of the step,
if the account has arrived, or if the new host has a later revision and the download is outdated. An import or activation after the check advances the version.
A later revision from an earlier stay was at first always replaced. That [lost posts](move-from-restored-host-replaces-former-copy.md), so the first step now refuses it.

## Cost

Two or three more requests before each upload, including those while writes are refused. A standard host has no version, so there the check precedes the upload without ordering it.

## Tests

`TestDelayedUploadIsNotRepeatedAfterAnotherDeviceHasMoved` and `TestDelayedImportDoesNotReplaceTheLaterImportOfAnotherDevice`.
