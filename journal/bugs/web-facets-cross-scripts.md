# An emoji became part of a domain, and `#2024年` was no tag

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

`https://example.com🎉` linked to another domain.

## Cause

A URL ran to the next space, and `\b` knows only ASCII.

## Fix

An emoji or full-width punctuation ends a domain, and a tag is excluded only if it has nothing but digits.

## Cost

None.

## Tests

In `test/browser`: "an emoji ends a domain, and a tag can begin with digits".
