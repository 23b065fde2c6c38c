# Search missed words with invisible characters, and topics missed hashtags

**Found by** an independent, model-run test of queries.

**Symptom.** A word was not found if it had a soft hyphen, preceded a directional mark or followed a keycap. `topics` missed a post's 17th hashtag.

**Cause.** Unicode's rules keep those characters within a word. `topics` had its own, undocumented limit.

**Fix.** Normalization removes the controls that only affect layout, a keycap ends a word, and a trailing zero-width joiner or non-joiner is dropped.
`topics` has only the limit of every index, 64 keys for a record, which the manual now states.

**Cost.** An upgrade rebuilds the three search indexes and those of `topics`.

**Tests.** `TestTokenize`, `TestTopicFindsEachOf63Hashtags`.
