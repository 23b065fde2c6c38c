# A split into partitions with other collections named no cause

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A view with `--collection` was split into partitions without that flag. The command printed nothing, and the new partitions asked the source 20 times a second.

**Cause.** The source refuses a caller with other collections as unavailable. The command retried every error silently, and the importer with a fixed delay.

**Fix.** A partition describes its collections, and the command compares them before it starts an import, so a restart with the right flags is enough. It also prints any error that has lasted 5 s, and the importer backs off to one second.

**Cost.** None.

**Tests.** `TestHandoverRefusesASuccessorWithOtherCollections`.
