# The import of a restored head leaves `RepoBehind`

**Found by** a model-run reading of the code, and then shown on real processes.

**Symptom.** A restore lost an import. `activateAccount` said "import an export", and said so again after the import of the head that the host had.
`skipPreviousHost` activated the account with the records of that head.

**Cause.** The account lacks commits for as long as it is at that head.

**Decision.** The refusal stays: such an import recovers nothing, and a delayed copy of a move's first import would otherwise hide the loss of its second.
It is needless only if the lost import was that same head. The errors and the manual now ask for a later export.
