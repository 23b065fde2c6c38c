# The redaction of invite codes read two rows for each letter

**Found by** an independent, model-run test of moderation and abuse. 300 reports of 20,000 letters took 22.7 s for a viewer, and 0.3 s for a moderator.

**Cause.** Every offset in a run of letters was looked up in the store.

**Fix.** The redaction loads the first 8 letters of all codes, unless there are more codes than offsets, and looks up only the offsets that match. A loop replaces the regular expression.

**Cost.** A scan of at most as many rows as the lookups that it replaces.

**Tests.** `TestRedactionReadsNoRowForEachLetter`, `TestBase32RunsAreThoseOfTheirPattern`.
