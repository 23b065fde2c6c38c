# Which response counts as a did:web document

## Problem

A node asks for `did.json`, and again with a random query if a cache has identified itself. It skipped the second request after a 404, and used the first
response after any failure of the second. So a cached 404 erased a live account, and a 502 of the origin returned an account to its former host.

## Rule

A stored response of any status counts only if nothing else can be had.

| The request with a query | The plain response | Result |
|---|---|---|
| Has the document | Any | That document |
| Fails | Says that the cache has just asked the origin | The plain response |
| 404 or 410 | 404 or 410 | Not found. A stored 404 counts once toward a deactivation, however often it is repeated. |
| Another 4xx, or no document, and no query has ever succeeded in this process | Stored | The plain response |
| Anything else, such as 5xx, 429 or a timeout | Stored | Unavailable, unless [an equivalent path](../bugs/failing-queries-make-web-account-unavailable.md) reaches the origin |

## Options

| Option | Result |
|---|---|
| Never use a stored response | A server that refuses queries behind a cache conforms to `did:web`, and would be unresolvable nearly all the time. |
| Use it if it equals the last document that was read | That is the former host's situation exactly. |
| Decide by the status alone | An origin gives 404, 403 or an HTML page during a deployment too. The memory of a query that succeeded distinguishes that from a refusal. |
| Refuse until `Age` shows a new response of the origin | Exact, but a server that refuses queries would be unavailable for the cache's lifetime after each start of each node. |

## Cost, and what remains

While the origin is down, the account gets 503 for writes although its cache answers, as it does without a cache. An absent document behind a cache costs a second request.
The memory is a set of at most 524,288 hashes. A process that first meets the account while its origin answers 4xx, and its cache has a former document,
has the same inputs as for a server that refuses queries, and uses that document.
