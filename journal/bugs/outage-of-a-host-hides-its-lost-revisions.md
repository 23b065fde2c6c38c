# After a restart of a host, a view met lost revisions for good

Found by an independent, model-run check of clients' requests under faults (`lost_revision_met`, in 3 of 10 runs). It also shows at 2ed7ce04.

## Symptom

An account moved from a backup, and its former host acknowledged one more post. A view answered that post's minimum revision with 200, without the post.
The other views answered `NotYet`.

## Cause

After two failures of an extension, any further error made the view try the standard methods. If the host had returned by then, those succeeded, and the view
took it for a standard host until its next audit, over 20 s later in one run. A move's wait for the activation counts as such failures, so one reset connection sufficed.
Standard methods report neither `lastImport` nor `lostRevs`, and a view asks for those only with the first head.

The first five cases were all at the view of selected collections, so we first looked for a cause there, and found none. A build that logged each fallback then showed the sixth at a full view.

## Fix

A host that counts as standard only because of a transport error or a 5xx is still asked with `getHeads`, after each successful standard read of heads. That read has
shown that the host is up. Its listing also starts no export without a head.

A host that fails `getHeads` both before and after a successful standard read still gets the fallback, as one behind a proxy that refuses the extensions must.

## Cost

Such a host gets one more request for each batch of heads, and three more for each new account. A host that answers 400, 401, 403, 404, 405 or 501 gets none.

## Tests

`TestHostThatFailedInAnOutageIsStillAskedForLostRevisions`.
