# A purge's patterns were not a shell's

Found by an independent, model-run test of moderation.

## Symptom

`user[!0-9]*` selected the complement, `[[:digit:]]` matched nothing, and `*@spam.test` missed `a/b@spam.test`.

## Cause

`path.Match` negates only with `^`, has no named classes, and treats `/` as a separator.

## Fix

The pattern package of `mvdan.cc/sh` translates a pattern to a regular expression. Translating `[!` by hand would have left the other two differences. A shell takes an unclosed bracket, braces and `!(...)` as text, which would silently select nothing, so those are refused.

## Cost

One dependency.

## Tests

`TestPatternMatchesAsAShellDoes`, `TestRandomPatternsAgreeWithPathMatch`.
