# A deletion after a move was reported wrongly on both hosts

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** The new host said that the account was deleted, while the former one kept its posts, password and address. Deleting that copy said "Your account has been deleted", and so did deleting the copy of an abandoned move.

**Cause.** The account page had one text for every deletion.

**Fix.** The page reads the identity's history. It links to each former host before and after a deletion, and calls a copy a copy. The former host still keeps its copy until the owner deletes it, because that copy is the remedy for a move by a thief.

**Cost.** One request to the directory for each account page, with a timeout of 2 s. Without the history, the page names no former host, and only says that there may be one.

**Test.** "a deletion after a move leads to the copy at the former host", "a deletion of the copy at a former host says where the account stays" in `test/browser/moves.test.js`.
