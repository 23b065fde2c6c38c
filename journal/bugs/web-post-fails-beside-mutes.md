# A contended post failed beside another device's mutes

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** Up to 4 of 24 posts failed visibly with `InvalidSwap`.

**Cause.** A contended post [has `Mumble-Expected-Version`](web-contended-draft-is-published-twice.md), which each mute invalidates. It had five attempts without a delay.

**Fix.** Such requests have ten attempts, with a random backoff.

**Cost.** Up to 4.5 s of delays. A request that loses all ten still fails visibly, and its draft stays.

**Test.** In `test/browser`: "a contended post outlasts a burst of mutes from another device".
