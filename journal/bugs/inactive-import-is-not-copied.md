# No relay copied the import of an account that stayed inactive

**Found by** an independent, model-run check of a record of requests.

**Symptom.** A deactivated account imported an export, and completed that with `keepDeactivated`. `pendingGaps` was 0, and a restore lost the import.

**Cause.** A relay copied a repository only after a change of the head or status that it had verified. This head had no event but a seal.

**Fix.** Each seal of an inactive account opens a gap. The relay asks the host for the revision, and copies the repository if neither its stream nor its last copy has that.

**Cost.** A row read in the relay for each seal, and two batched requests to the host for one of an inactive account.

**Test.** `TestRestoreRecoversAnImportOfAnAccountThatStaysInactive`.
