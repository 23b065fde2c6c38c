# A relay dropped the first seal of a former copy

**Found by** an independent, model-run test of upgrades.

**Symptom.** An account left a host of format 2. After the upgrade, the restore of an earlier backup made its former copy public again, with posts
that its owner had deleted since.

**Cause.** The relay is upgraded first, and finds no seals to copy. The host issues them at its own upgrade, and the relay admitted no streamed
seal of another host's account. It copied them only a day later.

**Fix.** Between two copies, a host's stream may add as many such seals as one copy: 1,000 plus its number of accounts. After a restart of the relay,
the limit is 1,000 until the next copy.

**Rejected.** Another copy at the first streamed seal would miss those that the upgrade issues later. One for each dropped seal would run
for every account that moves in.

**Cost.** A host can make a relay store twice as many foreign seals as before.

**Test.** `TestRelayKeepsTheFirstSealOfAFormerCopy`.
