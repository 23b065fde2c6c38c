# OAuth and other credentials on a replicated host

## Constraints

Any member must serve any step. Members of the previous release must be able to apply the log during an upgrade. A write with
a password session must not become slower. An anonymous request should not cost a Raft command.

## Where the state is

| Question | Options | Choice |
|---|---|---|
| New fields of an account | In the account row; in a second row | A second row. The account row is positional, so old members would fail to decode it, and every write decodes it. |
| Pushed requests | A replicated row; the leader's memory; sealed into `request_uri` | Sealed with JWE. A row lets anyone write to the log, and memory is lost on failover. The row that an approval writes under the PKCE challenge makes the request single-use, and also rejects a reused challenge. |
| Sessions | A table for OAuth; the existing list | The existing list, so revocation, the limit and password changes are written once. The grant is an immutable row, and so can be cached without invalidation. |
| Refresh tokens of app passwords | The standard scope; their own | Their own. An old leader would have refreshed the standard one into a full session. |
| DPoP replay | Replicated; per member with per-member nonces; per member with shared nonces | At first the last; see below. Replication makes every read a write. Per-member nonces would be exact, but the reference client retries only once, so they fail behind a round-robin proxy. |
| Permission sets | Resolved at each refresh; at the request | At the request, so that the owner approves what the session gets. An app whose set grows must ask again. |
| Browser state | A cookie; none | None. The router allows every origin because nothing authenticates by cookie. The price is a password at each approval. |

App passwords are a fixed set of scopes, so there is one authorization path.

## Ways from a session to the account

The released host took a refresh token as the owner's confirmation. Removing that was not enough once email existed: the
reference lets a session replace an unconfirmed address, and the new address can reset the password. `updateEmail` therefore
always needs a confirmation. A rotation key's token is refused if that key is also the signing key, because any session gets
tokens from it. A stolen session can create an app password, so a new password revokes those too.

## Cost

`go test ./internal/host/... -run '^$' -bench 'AccountMethods|Requests'`, on 4 cores of a busy AMD EPYC, so times are noisy.
Each call is sequential, and includes the client and an fsync where it writes.

| Call | Small | Large | Large means |
|---|---|---|---|
| Write with a password session | 1.4 ms | 1.4 ms | 50 app passwords and 300 takedowns |
| `getRecord` | 0.4 ms | 0.8 ms | The same |
| Sign-in with an app password; takedown | 1.3 ms; 1.4 ms | 2.6 ms; 2.4 ms | The same |
| `createReport`; a page of 100 | 1.1 ms; 2 ms | 2.4 ms; 43 ms | Reasons of 18 KB |
| Pushed request | 1.1 ms | 3.5 ms | 250 scopes |
| Write with DPoP; refresh | 2.1 ms; 2.3 ms | 2.1 ms; 2.2 ms | The same |
| Whole OAuth flow, with Argon2 | 65 ms | 65 ms | The same |

A write with a password session made 290 allocations before this work and 289 to 290 after it, client included (three runs each).

The benchmark found two faults. Compressing every pushed request allocated 1.3 MB for an anonymous caller; only long scopes are
compressed now (71 KB). And 100 sign-ins with an app password ended the owner's own session, so eviction now takes from the
password with the most sessions.

## `.test` handles

An account's own host used to vouch for any `.test` handle. Asking that host which domains it serves would trust the same
liar. A default domain spells its host's address, as in `localhost-4100.test`, so the owner is derived from the name. For other
names, such as the reference PDS's `.test`, no owner can be derived. They remain their host's word, on development networks only.

## DPoP replay, second design

With one record per member, a read could be replayed once at each other member, and any proof after a restart.

| Option | Verdict |
|---|---|
| Forward every request with a proof to the leader | It would carry all proxied timelines. |
| Divide proofs among the members by hash | A member that is down fails a third of the requests. |
| A follower sends only the proof's hash to the leader | Chosen. A read at a follower takes one more round trip to the leader, and a write none. |

The record is in memory, so the nonce includes the random ID of the leader's term: whatever loses the record also ends its nonces. Each
client then repeats one request after a change of leader. The refusal carries the leader's nonce, because the one that a follower computed
before waiting through the election would waste the reference client's only retry.

The first version took the term from a lookup by sequence number, which returns 0 beyond the last event. The restart in
`TestProofIsValidOnceOnAllMembersAndAcrossRestarts` then accepted a replay.
