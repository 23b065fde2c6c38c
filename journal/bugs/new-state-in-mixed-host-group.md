# A host group accepted state that its oldest member could not keep

**Found by:** independent, model-run tests of the operator's tools and of access control.

**Symptom:** During a rolling upgrade from the first release, the old member erased drafts, served taken-down records, and left app passwords valid
after a reset.

**Cause:** Nothing in the host checked the group's format.

**Fix:** `RequireFormat` refuses app passwords, takedowns of records and blobs, private state and OAuth approvals with 503 until the group has format
3. What an earlier upgrade left behind cannot be told from valid state: another password change removes such app passwords.

**Cost:** Those features wait for the last member's upgrade.

**Test:** `TestStateOfFormat3WaitsForEveryMember`.
