# A reload lost the position, and Back showed old content

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** A reload or a failed refresh returned to the top. Back showed deleted posts and old counts.

**Cause.** Positions were only in memory, an error replaced the page, and only the user's own writes updated a cached page, and only its list.

**Fix.** See [the decision](../decisions/web-page-revalidation.md).

**Cost.** Each Back reads the loaded pages of its list again, and waits up to 1 s for that.

**Test.** "the position in the timeline outlasts a reload, a failed refresh and a failed Back", "Back shows the deletions and the counts of other devices", "Back shows the cached page while the view hangs, and updates it later" in `test/browser/navigation.test.js`.
