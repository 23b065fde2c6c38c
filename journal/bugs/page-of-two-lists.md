# An app's page of two lists skipped entries

**Found by** an independent, model-run test of queries.

**Symptom.** With each record in both lists, `Reader.Page` gave 20, 15 or 10 entries in all, depending on `limit`.

**Cause.** Both entries of a record have the same position, which a cursor excludes.

**Fix.** As in a feed, a record has one entry.

**Cost.** An app gets the value of only one of them.

**Test.** `TestPageListsARecordOfTwoListsOnceAtAnyLimit`.
