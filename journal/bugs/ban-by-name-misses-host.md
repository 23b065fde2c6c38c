# A ban by name missed a host without TLS

## Who found it

An independent, model-run test of operations, while other bugs were being fixed.

## How it showed

Partitions that did not follow the host yet later took its commits.

## Cause

A bare name was stored as an `https` URL, and the host's is `http`.

## Fix

A host without a policy of its own has that of the `https` URL with its name.

## Cost

None.

## Test

`TestBanByNameAppliesToAHostWithoutTLSThatIsFollowedLater` in `internal/sync/reposync`.
