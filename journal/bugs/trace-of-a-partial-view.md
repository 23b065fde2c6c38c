# `mumble trace` reported a view of selected collections as behind

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** For an account without a record of those collections, it advised `--repair`, which makes the view track the account. For a tracked one it asked for the profile, which such a view refuses.

**Cause.** The command did not know that the view is partial.

**Fix.** `traceRepo` names the selected collections. An absent account is a problem only if its host does not show that it lacks them.

**Cost.** One `describeRepo` for each such view.

**Tests.** `TestPartialViewIsBehindOnlyForAnAccountThatItMustTrack`.
