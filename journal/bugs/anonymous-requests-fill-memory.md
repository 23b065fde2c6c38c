# Anonymous requests filled a relay's and a view's memory

## Who found it

An independent, model-run test of access.

## How it showed

Four `requestCrawl` calls took over 1 GiB. Reads with the token of a `did:web` left 60 kB each in a view, also after a restart.

## Cause

`describeServer` could return 64 MiB. The mirror gave every host URL that a document had ever named a permanent ID.

## Fix

That response is limited to 32 KiB, and a host's URL to 300 bytes. A `did:web` has its URL in its own row, and is forgotten within about 30 s unless its account is stored. Long URLs of earlier releases are not loaded.

## Cost

The rows of `did:web` identities are converted at the first start. An earlier release would fetch their documents again.

## Test

`TestRequestCrawlRefusesALargeDescription`, `TestWebIdentitiesTakeNoPermanentHostID` and `TestWebIdentityWithoutAnAccountIsForgotten`.
