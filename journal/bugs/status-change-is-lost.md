# A deactivation or takedown was lost

## Who found it

An independent, model-run test of synchronization.

## How it showed

An account stayed visible after it was deactivated during the download of its export, or after a takedown while its `did:web` document was gone.

## Cause

The listed status equaled the stored one, so the audit dropped it, and the export then stored the account as active. Any answer about a `did:web` but a deletion needed its document.

## Fix

A listed inactive status cancels the fetch in progress, and an `#account` event schedules a check after it. An answer that only hides an account needs no document: if the document later names another host, the new epoch restores the account.

## Cost

A download is repeated if its account is reactivated. While a document is unavailable, the host that it last named can hide the account.

## Test

`TestDeactivationDuringADownloadIsNotLost` and `TestEngineWithAnotherReplicaAuditsStoredWebAccounts` in `internal/sync/reposync`.
