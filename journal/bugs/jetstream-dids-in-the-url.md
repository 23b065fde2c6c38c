# Jetstream refused the documented number of DIDs

Found by an independent, model-run test of clients.

## Symptom

About 1,500 `wantedDids` in the URL gave 431. The manual says 10,000.

## Cause

Every path had a limit of 64 KiB for the request line and headers.

## Fix

A view accepts 640 KiB for `/subscribe`, and applies the usual limit to other paths once it has read the head. The query is parsed
pair by pair, because the standard parser returns nothing for more than 10,000 parameters.

A later model-run test found that `deploy/nginx.conf` still refused such a URL with 414. It now has the same limit.

## Cost

A connection to a view can buffer 640 KiB of headers, for at most 10 s. So can one to the proxy, up from 256 KiB.

## Tests

`TestJetstreamAcceptsTenThousandDIDsInItsURL`, `TestSuppliedProxyPassesTheLongestJetstreamURL`.
