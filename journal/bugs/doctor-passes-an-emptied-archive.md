# `doctor` and `status` passed a host whose archive had been emptied

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The host's objects vanished from a store that still worked. Every write got 503, and both commands exited with 0.

**Cause.** `doctor` only wrote, read and deleted a test object. `status` ignored the archive, also in a plain outage.

**Fix.** `doctor` also requires the registration, and reads the service's record. `status` and the dashboard report a node whose `mumble_archive_lag_seconds` exceeds 6.

**Cost.** One request for each run of `doctor`.

**Tests.** The cases "emptied archive" of the doctor's tests, and `TestStateNamesItsCause`.
