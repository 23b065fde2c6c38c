# Another spelling of a name evaded a domain's ban

Found by an independent, model-run test of moderation.

## Symptom

A relay accepted a host in a banned domain whose URL had a fullwidth letter.

## Cause

The ban compared the URL's text, while `net/http` resolves its IDNA form.

## Fix

Bans compare the IDNA form. Converting it in `NormalizeURL` was rejected: the normalized URL names a service's archive, and an existing service with such a URL would no longer find its own.

## Tests

`TestBanOfADomainCoversPresentAndFutureHosts`.
