# A labeler's takedown of an author refused the replies that the author's list allows

Found by an independent, model-run test of moderation.

## Symptom

After the label, list members' replies to each other left their threads. After the operator's takedown they stayed.

## Cause

The list of an inactive owner was exempt for the owner's own gates, but that of a redacted owner was not.

## Fix

One condition covers both.

## Cost

None.

## Tests

`TestRedactedAuthorKeepsItsListRuleAndLosesItsFollows`
