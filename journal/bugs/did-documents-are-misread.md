# Valid DID documents were misread

## Who found it

Independent, model-run tests of external peers and of interoperability.

## How it showed

A service whose endpoint is a map made a `did:web` unresolvable. A valid handle after an invalid one was ignored.

## Cause

The document was decoded into types that allow only strings. The first `at://` alias was taken without a check.

## Fix

Entries of another form are skipped. The handle is the first alias that is a valid one.

## Cost

A mirror corrects a stored `did:plc` handle only at that identity's next operation, or when it is rebuilt.

## Test

`TestWebDocumentWithEntriesOfOtherProtocols` in `internal/sync/identity`.
