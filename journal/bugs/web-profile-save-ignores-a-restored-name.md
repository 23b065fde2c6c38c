# A profile save omitted a name that was typed back

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** The responses of a save were lost. Saving the former name then reported success, and the host kept the mistaken one.

**Cause.** The form sent only the fields that differed from their initial values.

**Fix.** It also sends each field that an earlier attempt sent.

**Cost.** None.

**Tests.** In `test/browser`: "the former name is saved again after an unconfirmed profile write".
