# An OAuth grant for preferences included drafts, bookmarks and mutes

**Found by** an independent, model-run test of queries.

**Symptom.** An app with only `getPreferences` read all drafts and bookmarks, although `getDrafts` gave it 403. With `putPreferences` it created mutes.

**Cause.** That state is stored as three preferences, so that moves include it, and both methods checked only their own scope.

**Fix.** `getPreferences` omits such an item, and `putPreferences` ignores it, unless the grant allows the methods that read or write its contents.

**Cost.** An OAuth app that moves accounts needs those scopes, or `transition:generic`, to move that state.

**Test.** `TestPreferenceScopesExcludePrivateState`.
