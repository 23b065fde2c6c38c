# A post during an outage of the view blamed the host, or reported nothing

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** With the view down, the client said "Posted." and showed nothing. With the view hung, a mention blamed the host, and Cancel said that the post may have been published. A failed upload gave the same text.

**Cause.** The update of the page discarded its error. A draft was marked as sent before its lookups and uploads.

**Fix.** The client reports a failed or late read after a post. Lookups and uploads are a phase of their own, before the draft counts as sent. That phase waits for an open question about a discard, and ends if any tab has changed the draft.

**Cost.** One read after each post. Uploads start after the lookups, instead of beside them.

**Test.** "a post or a reply that the view cannot show is reported with the outage", "a hung lookup of a mention names the view, and a discard then stops the post", "a draft whose upload has failed is not said to be published, and its files are checked" in `test/browser/messages.test.js`.
