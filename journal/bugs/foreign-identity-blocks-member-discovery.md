# One foreign identity hid a replicated host while its first member was down

## Who found it

The journal already had it, and an independent, model-run test reproduced it.

## How it showed

An empty view answered 503 for every account of the host, although two members served. An empty relay did so without any foreign identity.

## Cause

A relay passes on the host's signed list of members, and a view used it only if its key is a rotation key of every identity that names the host. Anyone can create such an identity.

## Fix

A view now also uses the list for each account that has its key as a rotation key, and for no other. It fetches those accounts from the members, and its relays deliver their commits.
The members are not listed, so the host's other accounts stay unavailable, as does every account on a disk that may be old.

An empty relay gets the URLs of the other relays from the directory's signed list of copies. It asks them for the members of each `--host` that has not answered, and uses a list whose key is a rotation key of every identity there.

A relay later also searched for a host that requests a crawl and does not answer, so it needs no `--host`. Its archive keeps the members that each host's own URL has named. Those have the authority of its own disk,
so no foreign identity affects them. That costs one write when members change, and a scan of the identities, at a quarter of one processor, for each such request.

**Still open.** Without that archive, a relay has no routes for single accounts, so a foreign identity still hides the host from it. It then answers 503. Subscribing to members that speak for only some accounts
would let anyone who names the host set its cursors and the evidence that a restored host reads.
The view's routes were considered for a relay, and not built: they fetch each head once, and its commits come from no other stream, so it would report an ever older head instead of 503.

## Options and wrong guesses

Trusting the key of the oldest or of most identities was rejected again: both can be created by anyone. Sending all of the host's requests to the members was rejected, because their listing would advance a cursor for accounts that the key does not cover.

## Cost

While such a host fails, one scan of the identity mirror at a time, at a twentieth of one processor, and an entry in memory for each of its accounts.

## Test

`TestListedMembersAnswerOnlyForAccountsWithTheirKey` in `internal/sync/reposync`, `TestEmptyRelayLearnsTheMembersOfAHostFromAnotherRelay`, `TestEmptyRelayLearnsTheMembersOfAHostThatRequestsACrawl` and `TestEmptyRelayTakesTheMembersOfAHostFromItsArchive`. `TestKnownIssueEmptyRelayKnowsOnlyTheHostMemberThatIsDown` in `internal/host` shows the open part.
