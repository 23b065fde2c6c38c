# One tab's image appeared in another tab's draft

**Found by** an independent, model-run test of the clients, as a lead that was then reproduced in Chromium.

**Symptom.** Two tabs had an empty draft open. One added an image, and the other a text. After a reload, that text had the image too.

**Cause.** Tabs separated their drafts only when the text differed. Images are in IndexedDB, whose changes no other tab observes.

**Fix.** The draft's fields in `localStorage` have a summary of its media, and a different one separates the drafts too.

**Cost.** Changing the media of a draft that two tabs have open leaves two drafts, as changing its text does.

**Test.** In `test/browser`: "an image stays in the draft of the tab that added it".
