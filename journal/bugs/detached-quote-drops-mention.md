# A detached quote hid the mention in the same post

**Found by** an independent, model-run test of clients.

**Symptom.** A visible post mentioned an account, and had a quote of its post that a postgate refused. That account got no notification. The same held for a reply in its thread.

**Cause.** The index has one reason for each recipient, and the read dropped a detached quote without looking for another.

**Fix.** The read takes the next reason from the record. A reply that the account has hidden, or that its threadgate refuses, still notifies for no reason, because the whole post was rejected.

**Cost.** One read of the record for each detached quote. The index is unchanged.

**Test.** `TestPostWithADetachedQuoteNotifiesForItsNextReason`.
