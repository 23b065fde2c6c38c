# Notifications without an index of their own

All of this was reasoned, except the timing.

The obvious index has one entry per like, repost and follow, under the recipient's DID. Likes are 70% of all records,
and an entry costs about 40 bytes of a budget of 150 per like, for a list that is rarely read.

Instead, a page is merged on read from lists that exist anyway: the viewer's followers, and the likes and reposts of the
viewer's newest 100 posts. Only replies, quotes and mentions have an index. A page of 50 takes 165 to 185 µs. The cost is
that a like of an older post raises its count but does not notify.

`updateSeen` writes private, durable state, and a query node has none. The options were to keep it in the node's memory
(acknowledged, then lost on a restart and absent on the next node), in a repository record (public), or on the
account's host. The host stores it beside the preferences, and adds it to proxied reads as the standard `seenAt`
parameter. A view answers `updateSeen` with an error that says so. Behind a standard host, the client passes `seenAt` itself.

A later change [added that index](notifications-by-recipient.md).
