# A resumed move undid a change of the handle

**Found by** an independent, model-run check of recorded requests.

**Symptom.** The move published the name that the account had at step `create`, without a message.

**Cause.** The command derived the new handle only there.

**Fix.** It stores the handle from which it derived that. After the fence, or before the old host signs, it compares the directory's, and renames the account on
the new host. If that refuses the name, the move continues with a warning. A handle that the owner chose, with `--handle` or in the browser, stays.

**Cost.** One more read of the directory. A move that an earlier release began keeps its handle.

**Test.** `TestMoveKeepsAHandleChangeOnTheOldHost`.
