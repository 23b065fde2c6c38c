# Any private peer could choose the address of its rate limits

Found by an independent, model-run review of the manual's limits.

## Symptom

A client with a private address evaded the limits on sign-ins and sign-ups with `X-Forwarded-For`. Behind a port forwarder that rewrites addresses, every client could.

## Cause

Every private peer counted as a proxy, also on a node that had none.

## Fix

A node removes that header unless the peer is loopback or a `--trusted-proxy`. With an `https` public URL, the default is still every private address. The node then must have
a proxy, and those of Compose and Kubernetes have no fixed address. Trusting only loopback would have put all their clients under one limit at the upgrade.

## Cost

A node with an `http` URL behind a proxy on another machine needs the flag. With `https` and without the flag, a private peer that reaches the node's own port is still believed.
The default `--listen` and the Compose file expose that port to no other machine.

## Tests

`TestOnlyAProxyNamesTheClient`, `TestInvalidTrustedProxyIsRefused`
