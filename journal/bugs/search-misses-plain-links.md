# Search missed links and handles without a facet

**Found by** an independent, model-run test of the clients.

**Symptom.** The queries `https://shop.test/a` and `@bob.test` missed the `mumble post` with that text.

**Cause.** They matched only facets, and the Go client writes none.

**Fix.** Both forms also match their exact text outside facets. Candidates come from the indexed words, so no index is rebuilt.
`mentions:`, `url:` and `domain:` still mean facets and embeds.

**Rejected.** Writing facets in the client: a repeated write must have the same record, and a handle can resolve differently in between.

**Cost.** Posts with the two longest words of the link or handle are candidates too, so such a page can be shorter.

**Test.** `TestSearchFindsLinksAndHandlesOutsideFacets`.
