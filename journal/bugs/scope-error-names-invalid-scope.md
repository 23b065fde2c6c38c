# `ScopeMissingError` named a scope that cannot be granted

## Found by

An independent, model-run test of OAuth scopes.

## How it showed

`getServiceAuth` with a DID as `aud`, as for a video upload, was refused with the scope `rpc:METHOD?aud=DID`. An app that requested that scope
was refused again.

## Cause

The error formatted the access as a scope. A scope's `aud` is `DID#SERVICE` or `*`, so the host left that one out of the grant as malformed.

## Fix

The error names the narrowest valid scope that allows the access. What a scope allows is unchanged.

## Cost

None.

## Tests

`TestRefusalNamesAScopeThatAllowsTheAccess`
