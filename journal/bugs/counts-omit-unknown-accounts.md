# Counts and some lists omitted an unknown account silently

**Found by** an independent, model-run test of queries.

**Symptom.** A view that was rebuilt while a host was down gave counts of 0, no known followers and a deleted account's placeholder, without `Mumble-Incomplete`.

**Cause.** Only inbound lists and the check of an item's author marked a response.

**Fix.** Known followers, placeholders, absent records of such an account and apps' counts now give `records`. Every other read gives the new value `totals`.

**Rejected.** The view does not have the records, so no count can be right. Omitting or refusing counts would let one dead host remove all of them.

**Cost.** While the view has any unknown account, every read has the header.

**Test.** `TestReadsThatAnUnfetchedAccountCanAffectAreIncomplete`.
