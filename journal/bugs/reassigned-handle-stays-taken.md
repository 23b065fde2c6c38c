# A reassigned domain stayed taken

**Found by** a model's reading of the code, and then shown by the test below.

**Symptom.** A domain's new owner got `HandleNotAvailable` on a host where its former owner had it as a handle.

**Cause.** The host verified such a handle only when it was set.

**Fix.** If the domain resolves to the claimant and no longer to the holder, the holder loses it, and has `handle.invalid` until it chooses another.

**Test.** `TestReassignedHandleCanBeClaimed`.
