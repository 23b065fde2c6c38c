# An empty relay waited for a member that a spare had replaced

**Found by** simulation seed 3481.

**Symptom.** A spare replaced a relay's member, and then all members lost their disks. The relay never started, and a restored host waited for it.

**Cause.** A new group was formed from the flags, which still named the destroyed member.

**Fix.** A relay's leader stores each change of members in the archive. Empty members whose flags name a removed one form the group of the stored voters. The choice does not depend on who responds,
because members could then form two groups. A spare never forms one.

**Cost.** One read at the start of each leadership. A change that an outage keeps from the archive until every disk is lost still needs new flags.

**Tests.** `TestEmptyGroupIsFormedWithTheSpareThatHasReplacedAMember`.
