# The browser's move undid a deactivation during its last step

**Found by** following a lead of an independent, model-run test of the clients.

**Symptom.** The fenced old host acknowledged a deactivation, and the account became public on the new one.

**Cause.** The status was read before the last copy.

**Fix.** It is read after that copy, and again after the publication.

**Limit.** An old host that does not answer the second read within 5 s does not stop a published move. The first read then applies.

**Cost.** Two more requests.

**Tests.** In `test/browser`: "a deactivation during the last … of a move stays".
