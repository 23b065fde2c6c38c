# Any private peer could choose the address of its rate limits

Found by an independent, model-run review of the manual's limits.

## Symptom

A client with a private address evaded the limits on sign-ins and sign-ups with `X-Forwarded-For`. Behind a port forwarder that rewrites addresses, every client could.

## Cause

Every private peer counted as a proxy, also on a node that had none.

## Fix

A node removes that header unless the peer is loopback or a `--trusted-proxy`.

The first fix kept every private address as the default for an `https` public URL, so that an upgrade would not put all clients of a proxy under one limit. An independent, model-run test of the operator's tools showed that this left
the bug in every deployment with TLS. Nothing in a request tells a proxy from another private peer, so that default is gone.

## Cost

A node behind a proxy on another machine or in another container needs the flag. Without it, the proxy's clients share one limit, and the node logs the proxy's address once an hour. The files for Compose and Kubernetes set it.

## Tests

`TestOnlyAProxyNamesTheClient`, `TestInvalidTrustedProxyIsRefused`
