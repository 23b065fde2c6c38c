# An `async` commit waited for two timeouts of the archive

**Found by** seed 499 of the simulation, at 320c0ab0. While only the archive was slow, a commit of an `async` host took over 8 s.

**Cause.** An account's commits wait for its change in flight, here a `putPreferences`, which is applied only once it is archived. That change first waited 4.3 s for the archive to answer at all, and then had a new timeout of 5 s for its upload.

**Fix.** The first wait counts toward the upload's timeout, as the wait behind an earlier upload already did. The upload keeps at least 2 s, so a small change delays its account's commits by at most 7 s instead of 10.
I did not move the first wait out of the account's lock: only the finished change says whether it needs the archive, a takedown must not wait, and building a change twice would repeat its side effects.

**Cost.** A change that has waited over 3 s for the archive gets `OutcomeUnknown` if its upload then takes over 2 s.

**Test.** `TestWaitForAvailabilityCountsTowardTheTimeout`, in virtual time.
