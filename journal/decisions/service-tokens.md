# Service tokens without a JWT library

`golang-jwt` was the first choice. From reading its API, it does not fit, and nothing was measured:

- It has no ES256K, and finds algorithms in a process-wide registry. indigo's `auth` package registers its own ES256K and ES256 there,
  with its own key types, so a program that links both depends on the order of initialization.
- Its usual entry point parses and verifies in one call. A view parses first, looks up the issuer's key, caches the result, and checks expiry, audience and
  method again on every request.

What remains is splitting three segments and two `json.Unmarshal` calls; signatures come from package `signing`. Tokens signed by indigo
verify in a test, and the reference PDS accepted our host's tokens during a migration.

High-S signatures are refused, as everywhere in Mumble. The reference server accepts them in tokens.
