# A contended draft that was delayed and edited was published twice

**Found by** the model that [removed the precondition](web-post-starved-by-other-writes.md) of a post's fourth attempt.

**Symptom.** A proxy delivered that attempt after the edited draft had been published, and both versions were public.

**Cause.** The attempt had no precondition, because unrelated commits invalidate `swapCommit`.

**Fix.** It has `Mumble-Expected-Version`, which the host now checks for writes of records too. They do not advance that version, so they cannot
starve it. An edited draft advances it, by writing the preferences back, before it checks its former keys.

**Cost.** Three more requests for a draft that is edited after an unconfirmed attempt, and one for a contended post.

**Open.** Standard hosts and earlier releases ignore the header. Their only other precondition is that a key is absent, and an absent key is either
a delayed post or a deleted one. Taking it stops the first, and gives the likes and replies of the second to another text. The client cannot tell the two apart.

**Tests.** In `test/browser`: "a contended draft that is edited while its request is delayed is published once", and
`TestKnownIssueContendedDraftThatIsDelayedAndEditedIsPublishedTwice`.
