# Back showed newer notifications without marking them as read

**Found by** an independent, model-run test of the web client's fixes in Chromium.

**Symptom.** They stayed unread until the page was opened again.

**Cause.** The page stored a read state only for its first response, and Back now reads the list again.

**Fix.** Each response has its own read state, which is stored once its newest row is in the document. The rows that Back omits above a reader who has scrolled stay unread.

**Cost.** One `updateSeen` for each Back to a list with new rows or further pages.

**Test.** "Back marks the notifications that it adds as read, and not those that it omits" in `test/browser/navigation.test.js`.
