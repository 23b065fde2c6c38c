# One failed probe lifted all mutes for an hour

Found by an independent, model-run test of the clients and connectors.

## How it showed

After one 404 or 500 from the reverse proxy of a view in `Atproto-Proxy`, timelines had muted accounts, and `getMutes` gave 501.

## Cause

The host took that response as proof of a foreign service, and cached it for an hour.

## Fix

A 404, a 500 or a response that is not JSON is cached for 2 s. It cannot fail the request, because foreign services answer so too. A forwarded response with the header of a Mumble view corrects the result, and the host serves that read again with the account's mutes.

## Cost

A foreign service that answers so is probed every 2 s while it is in use.

## Test

`TestFailedProbeOfAMumbleViewLiftsNoMute`.
