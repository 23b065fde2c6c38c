# The browser verified a post with a key that the directory could forge

## Found by

A model-run reading of the code.

## How it showed

In Chromium, a post was "Verified in your browser" although the directory served an altered operation log.

## Cause

The key came from the DID document, which nobody signs. The view names the directory, so it could forge the result behind an unmodified client.

## Fix

For a `did:plc`, the key, host and handles come from the log. Its first operation must hash to the DID, and each later one must name
the previous one and be signed by one of its rotation keys. A directory can still withhold the last operations, and the panel says so.

## Cost

Up to five signature checks for each operation, once per click, and a CBOR encoder for text, arrays and maps.

## Tests

In `test/browser`: "a directory cannot forge the identity that a post is verified with". No test has an operation of the legacy format.
