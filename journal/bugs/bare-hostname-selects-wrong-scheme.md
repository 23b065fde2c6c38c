# A restore of `https://localhost` lost its sign-ups

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The relay had the host's seals, and told the restored host that it had none.

**Cause.** A host asks by its bare name, and a bare loopback name meant `http`. For any other name a crawled `http` URL hid the
`https` one, even if the request gave the scheme.

**Fix.** A name with a scheme is exact. A bare name means the crawled host of either scheme, and of two the one with more accounts.

**Rejected.** Sending the URL from the host: a standard relay looks up the bare name.

**Cost.** A ban of `https://NAME` no longer applies to `http://NAME`. The bare name does.

**Test.** `TestBareHostnameNamesTheCrawledHostOfEitherScheme` in `internal/relay`.
