# A withheld or unconfirmed account counted as absent

Found by an independent, model-run test of reads, and an earlier entry of this journal, and reproduced by an independent,
model-run test.

## Symptom

A withheld viewer saw blocked accounts. The lists and gates of an unconfirmed account stopped applying. Its posts, polls and feeds
were "not found". `getRepoStatus` gave 200 without a revision.

## Cause

Only the subject of a read was checked. Everywhere else, a hidden account and an account without records looked the same.

## Fix

A read waits for a withheld viewer, and then gives 503. It also gives 503 if the viewer blocks a list of an unconfirmed owner, or
a thread's gate is unknown. A third party who may block the viewer through such a list is omitted. The lists and gates of an
account that is only withheld keep applying as last verified. A post of an unknown account has no placeholder: the embed or the
reference is omitted, with `Mumble-Incomplete: records`. `getRepoStatus` gives 503 with `lastRev`.

## Alternatives and limits

Treating a withheld owner's list as unknown would fail every read of its subscribers during each key rotation or move of that
owner.

A later independent, model-run test showed that a withheld author's gate refused the accounts that the author follows, because those entries
leave the index. Such a thread now gives 503 (`TestThreadIsUnavailableWhileItsGateNeedsTheFollowsOfAWithheldAuthor`).

## Cost

Those reads are unavailable for as long as the account is. The index of list members is rebuilt once.

## Tests

`TestWithheldViewerKeepsItsBlocks`, `TestUnconfirmedAccountLiftsNoBlockOrGateAndIsNotAbsent`,
`TestListOfAWithheldOwnerStillBlocks`, `TestPollOfAnUnconfirmedAccountIsUnavailable`,
`TestHigherRevisionOfFormerHostDoesNotSatisfyMinRev`.
