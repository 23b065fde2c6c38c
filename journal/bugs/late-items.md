# A busy timeline or a gated viral post was never served

Found by an independent, model-run test of reads.

## Symptom

With 100 posts a second among the followed accounts and a round trip of 70 ms, `getTimeline` gave 503 after 10 s. So did every
read of a post with a threadgate and 40 replies a second.

## Cause

Each assembly missed the cells of a newer item. Author feeds and the count of a gated post omitted no late items. Omitting them is
not enough in a timeline: it shows other posts of the same author, with a revision that has the omitted one.

## Fix

Both now omit late items. After the first such conflict, a read pins each repository that it shows at its present revision. It
reports that revision, and omits the posts, reposts and likes of later commits. A pin ends at any other change of the repository,
or if the response reaches a later record in another way, such as a parent or a short list. The viewer is never pinned.

## Alternatives and limits

Building a new post from its change would avoid its fill, but not those of its parent or of what it quotes or reposts. Treating
the newest items as an earlier page would report revisions whose posts are missing.

## Cost

None for a read without a miss.

## Tests

`TestTimelineWhoseAuthorsPostDuringEveryFillIsServedAtExactRevisions`, `TestGatedPostThatGainsAReplyDuringEveryFillIsServed`.
