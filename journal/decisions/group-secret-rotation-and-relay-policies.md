# A second accepted secret, and a relay's bans of domains and rates

**The group secret.** A member with another secret could not join, so a rotation stopped the group. Two lines in one file were rejected: the base64 of a long secret already has several.
A second flag names a secret that the other end may prove instead. Three rolling restarts of a host failed none of 110 writes, in one run. A view's secret also names its part of the archive
and authenticates query nodes, so an indexer refuses the flag. The archive's key also names objects, and a host's rotation key needs an operation for each account; neither can be rotated yet.

**Domains.** A ban is the policy row of `https://*.DOMAIN`, so it is replicated and archived by the code for hosts. Writing a ban into each host's row would have made an unban lift bans that were set separately.

**Rates.** Slowing the read of a host's stream would not hold, because the head audit fetches what a slow stream lacks. The views' byte quota already refuses a commit and delays its repair, so a relay uses it
for hosts that have one. It offers views no early copy of such a host's commits.

**Not built: a relay's takedown of one account.** It must filter the stored stream and the early copies, publish a status and a later `#sync`, and answer four methods differently.
