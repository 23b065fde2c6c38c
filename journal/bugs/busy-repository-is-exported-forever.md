# A busy repository was exported again and again

**Found by** an independent, model-run stress test. With an export of 14 s and 400 commits/s, the view stayed 10 to 30 s behind.

**Cause.** The reorder buffer kept 1,024 of the commits that arrived during an export. The resulting gap exceeded the 2,000 commits that a repair asks for, so the next export started.

**Fix.** During an export only the memory budget bounds that buffer. A repository that is known to be large may lack 10,000 commits. Leaving the commits in the
backlog instead would let one slow host hold the stream's cursor.

**Cost.** The buffers can take half of the free budget, as before. Beyond that and 10,000 further commits, another export follows.

**Test.** `TestCommitsThatArriveDuringAnExportAreNotFetched`.
