# Back closed an open provenance panel

**Found by** an independent, model-run test of the web client's fixes in Chromium.

**Symptom.** The panel was closed after Back, and after any other update of its list.

**Cause.** An update replaces the elements of the list.

**Fix.** The new element of a post takes over the open panel if it shows the values that were checked. Otherwise it is verified again, so an altered post does not inherit a verdict.

**Cost.** Two scans of the list for each update.

**Test.** "Back keeps a provenance panel open, and verifies a changed post again" in `test/browser/navigation.test.js`.
