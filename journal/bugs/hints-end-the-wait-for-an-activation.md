# Events ended the wait for a new host early

**Found by** an independent, model-run test of identities, with random faults.

**Symptom.** An account whose move took 2 s was announced as deleted.

**Cause.** A new host was polled nine times, and each event of the account started the next attempt at once.

**Fix.** The wait also lasts at least 20 s.

**Cost.** None.

**Test.** `TestHintsDoNotShortenTheWaitForAnActivation`.
