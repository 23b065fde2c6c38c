# Trending from indexes alone

An app has pure indexes and no state of its own; that is what gives it deletions, rollbacks and partitions for free. A
ranking by time-decayed engagement has to come out of those. The options were reasoned about, not measured:

- **The newest N posts, ranked by their counts.** At 900 posts/s, a thousand posts are one second.
- **The newest N likes.** At 5,600 likes/s the window is shorter still, and the half-life has no effect.
- **A fixed sample of the likes.** Right for one rate of traffic, and empty on a small network.
- **Decayed counters in each query node.** State that a restart loses, and that a deleted like must be subtracted from.
- **Ten lists, each with a quarter of the likes of the one before** (chosen). The newest 200 entries of each cover the
  last moments completely and older periods ever more sparsely, back to about 50 million likes. Weighting an entry by the
  inverse of its inclusion probability estimates each post's decayed total. The cost is at most 2,000 entries per
  ranking at any rate, and on a small network the result is exact.

The estimate is coarse for old engagement: at peak, one sampled like from an hour ago stands for about 100,000, so a post
with a single such like can rank high. The head of the ranking is right only where its posts have that much real engagement.

The first version stored the post's URI in each entry, 70 more bytes for every like. Since so few entries are ever
sampled, the ranking reads their records instead.

A cursor holds the ranking's time and an offset. The node keeps recent rankings; another node recomputes one from the
entries up to that time, which differs only by deletions and late arrivals.
