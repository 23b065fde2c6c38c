# A chain of false roots lifted a threadgate outside threads

**Found by** reasoning about [the root of a thread](../decisions/one-visibility-decision.md#the-root-of-a-thread). It was a known issue.

**Symptom.** Two allowed replies named the same false root, and so did a refused one below them. It was in `replyCount`, had its parent in feeds, and notified that parent's author.

**Cause.** Outside threads, the search for the root stopped at two posts that agreed.

**Fix.** Every search follows the parents to the top. An assembly remembers its last result, because one item asks several times.

**Rejected.** A root that is cached with the post is wrong once an ancestor is edited or deleted, and nothing would invalidate it.

**Cost.** A reply to a top-level post costs no further fill. A deeper one loads its ancestors: 6 fills at a depth of 5 and 12 at 30, instead of 2 or 3, when none is cached. An author feed of 30 replies in
separate threads, through the test client, on three processors of a loaded machine:

| Depth | First read before, two runs | After, one run | Fastest warm read before | After |
|---|---|---|---|---|
| 1 | 4.0 and 5.4 ms | 4.8 ms | 1.8 ms | 1.8 ms |
| 5 | 4.9 and 7.6 ms | 7.4 ms | 2.0 ms | 2.1 ms |
| 30 | 3.6 and 4.2 ms | 13.2 ms | 2.0 ms | 2.0 ms |

The client's own work is most of the warm figures, so they hide a difference below about 0.1 ms. The workloads were not run again. The worst case is unchanged: one reply with another root already caused the whole search.

**Test.** `TestFalseRootsOfAncestorsLiftNoThreadgate`, which now makes these checks for every length of the chain.
