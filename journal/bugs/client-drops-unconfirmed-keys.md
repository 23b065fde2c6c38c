# The Go client saved a write twice beyond 1,000 unconfirmed ones

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** A program repeated 1,100 posts after `ErrOutcomeUnknown`, and 101 were published twice.

**Cause.** The list of unconfirmed keys silently dropped its oldest entries.

**Fix.** A key leaves the list only with a known outcome or after its hour. At 100,000 a new write is refused before it is sent. Refusing at 1,000 would have broken concurrent imports that worked. The list is searched as text, and no longer split for each write.

**Tests.** `TestUnconfirmedWriteOutlastsThousandsOfLaterOnes`, `TestWriteAboveTheLimitOfUnconfirmedOnesIsRefusedUntilOneIsRepeated`.
