# Four errors of the web client

**Found by** an independent, model-run test of clients.

| Symptom | Cause | Fix |
|---|---|---|
| `https://shop.test—really` linked to another domain. | A dash did not end a domain. | Dashes, commas and similar punctuation do. |
| "Verification failed" for a genuine image post whose author had moved since the page loaded. | Only the current host could serve the images. | A former host gives "Could not be verified". It is not trusted, so that is no success. |
| "Unblock" beside a blocked list failed, and the button then read "Block". | `viewer.blocking` named the list, which was taken for a block record. | It is not, and the profile says "Blocked by a list". |
| Without HTTPS, a backup with images failed with a `TypeError`. | Their verification needs WebCrypto. | A script computes SHA-256 there. A recovery key is refused with the reason. |

**Cost.** None.

**Tests.** One each, in `test/browser/state.test.js` and `proof.test.js`.
