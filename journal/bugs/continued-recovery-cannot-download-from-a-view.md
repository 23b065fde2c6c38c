# A continued recovery could not download the later posts from a view

**Found by** a developer, rerunning a script of an independent, model-run test of the clients.

**Symptom.** A standard host refused a recovery from an old backup. The next run added `--from-view`, and failed with 503 although that view had later posts. With the old host gone, they could only be given up.

**Cause.** The interim key starts an epoch, and a view withholds an account until the epoch's host confirms it. No host ever holds that key.

**Fix.** The view exports its active copy to a token of the identity's current key. The command derives the interim key and sends such a token, but only after the status `desynchronized`, so that it still learns of a deactivation.

**What remains.** The key depends on the refused host, which the directory does not record. Another device that names another host cannot derive it (`TestKnownIssueOtherDeviceCannotDownloadAfterARefusedRecovery`).
Nor can a run after the final operation, whose key is the new host's. Those runs fail and name the view's revision, as they do with a view of an earlier release.

**Cost.** One more request for each withholding view.

**Test.** `TestContinuedRecoveryDownloadsFromAViewThatHasTheInterimKey`.
