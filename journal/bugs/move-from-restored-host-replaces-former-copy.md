# A move back from a restored host replaced the only complete repository

**Found by** an independent, model-run check of clients' records under restores.

**Symptom.** An account moved from host A to host B while the relay was down, and B was restored from an earlier backup. The owner found the account deactivated, and moved back.
The command succeeded, and replaced A's complete copy with B's empty or outdated one.

**Cause.** B was in the state of a destination before the import, although the directory named it. No seal proved a loss, so `lacksCommits` was false. Only `--from-backup`
compared revisions with the new host's copy.

**Fix.** A host that the directory names, and that has no import for that move, reports `lacksCommits` and refuses a fence. That also stops a move to a third host.
Other hosts do not report such a loss, so the command and the browser also refuse to replace records at a later revision. The command saves that copy for `--from-backup`:
with the refusal alone, the owner had no way to it, because `account backup` accepts no former key. On real processes, both variants then ended with every post.

**Cost.** One or two more requests in a return to a former host. If that host's clock was ahead, its copy can be later without a loss, and the owner must delete it first.

**Tests.** `TestHostThatLacksTheImportOfAPublishedMoveRefusesAnotherMove`, `TestMoveFromAHostThatWentBackDoesNotOverwriteANewerCopy`,
`TestRefusedMoveFromAHostWithoutTheImportSavesTheFormerHostsCopy`, and in `test/browser`: "a move does not replace a later copy on the new host".
