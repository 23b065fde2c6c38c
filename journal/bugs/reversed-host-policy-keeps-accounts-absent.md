# Reversing a declaration or a ban left unfetched accounts absent

**Found by** an independent, model-run test of the operator's tools. After `undeclare-host-gone` or `unban-host`, an account that the view had never fetched gave "Profile not found" instead of 503, until a restart.

**Cause.** The query cache kept the absence for good. The feed announces a reversal only for stored accounts.

**Fix.** A partition that has ever had a host policy marks absent accounts and handles in its fills, and the cache keeps those for one second. A flag in the feed was
rejected, because it races with the fills, and so was an expiry of all absences, which every view would pay for.

**Cost.** The reversal takes up to a second to reach reads. A view with host policies repeats the fill of an absent account once a second while it is read. Not measured.

**Test.** `TestReversedHostPolicyMakesUnfetchedAccountsUnknownAgain`.
