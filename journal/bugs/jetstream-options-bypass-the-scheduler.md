# A subscriber's options delayed a view's reads

**Found by** an independent, model-run test of what one client can make a view do.

**Symptom.** 32 Jetstream subscriptions from one address kept sending `options_update` with 10,000 DIDs. On one processor, reads of others took 0.4 to 0.6 s instead of 1 ms, and a commit appeared after 1.9 s.

**Cause.** Each connection parsed its messages without a turn.

**Fix.** A message is parsed in a turn of its client, as bulk work. Reads then took 10 ms.

**Cost.** On a saturated view, new options wait for one such turn.

**Test.** `TestMessagesOfASubscriberAreParsedAsBulkWork`.
