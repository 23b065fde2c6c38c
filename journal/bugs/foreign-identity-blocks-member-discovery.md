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

**Still open.** Without another registered relay, nothing that an empty relay can reach names the members. It also has no routes for single accounts, so a foreign identity still hides the host from it. It then answers 503.
The view's routes were considered for a relay, and not built: they fetch each head once, and its commits come from no other stream, so it would report an ever older head instead of 503.

## Options and wrong guesses

Trusting the key of the oldest or of most identities was rejected again: both can be created by anyone. Sending all of the host's requests to the members was rejected, because their listing would advance a cursor for accounts that the key does not cover.

## Cost

While such a host fails, one scan of the identity mirror at a time, at a twentieth of one processor, and an entry in memory for each of its accounts.

## Test

`TestListedMembersAnswerOnlyForAccountsWithTheirKey` in `internal/sync/reposync`, and `TestEmptyRelayLearnsTheMembersOfAHostFromAnotherRelay`. `TestKnownIssueEmptyRelayKnowsOnlyTheHostMemberThatIsDown` in `internal/host` shows the open part.
