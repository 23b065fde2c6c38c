# The web client: no build step, and where credentials go

## Plain ES modules

`go run` must produce the whole product, and no generated or fetched code is committed, which excludes a
bundler and a framework. The client is 41 modules typed with JSDoc and checked by `tsc --strict`. One
function builds elements, and it turns every string into a text node. The Content-Security-Policy enforces
Trusted Types with no policy, so an assignment to `innerHTML` throws.

The cost is 46 requests on a first visit (56 KB with gzip, 124 KB without). Time from navigation to the
rendered public feed, in Chromium with 50 ms of emulated latency over HTTP/1.1, alternated three times on a
shared machine:

| | First visit (ms) | Later visit (ms) |
|---|---|---|
| Modules found import by import | 818, 890, 873 | 243, 249, 240 |
| Every module in a `modulepreload` link (chosen) | 745, 746, 780 | 238, 224, 258 |

Preloading gains only about 100 ms. The likely reason is the browser's six connections, which make 46 files
eight round trips in either case; HTTP/2 at a TLS proxy was not measured. Later visits are fast because the
URLs contain a hash of all files and are cached as immutable.

## Credentials

- The view resolves a handle, so it can name any DID. Requiring the DID document to claim the handle is not
  sufficient, because anyone can register a DID that claims it. Sign-in therefore has two steps, and the
  password field exists only beside the origin that will receive it.
- `fetch` repeats a POST body after status 307, so redirects are errors.
- Reads go to the view directly with a service token for one method, cached for 30 minutes. The host's proxy
  would add a hop, and the reference host's proxy strips `Mumble-Min-Rev`. Notifications are the exception,
  because the host stores their read state.
- "Unlike" deletes the record that the view names in `viewer.like`. Unchecked, a view could name one of the
  user's posts there. The client requires the user's DID and the expected collection.

Every browser test ends by checking all of its requests: only the user's host may receive a POST or a session
token, and a token sent to the view must name the view and the method.

## OAuth

The password form was replaced by the host's own page, and remains only where OAuth cannot work. A host that fails is not such a
case, or an outage would bring the form back. `@atproto/oauth-client-browser` needs a bundler, so the client signs its DPoP proofs
with WebCrypto directly. The key cannot be exported, which makes the tokens in `localStorage` useless elsewhere.

A move needs a password at the new host, and the standard has no way to create an incoming account through OAuth. Asking for it in
the view's page would have undone the point, so the pushed request carries the `createAccount` token and the new host asks. That
limits moves in the browser to Mumble hosts. The old host signs the move, so the browser needs no rotation key, and the hosts'
own fence and preconditions keep an interrupted move safe.

## Reading one's own writes

Reads carry the last written revision for five minutes. After `NotYet` the client says that the view is
behind and reads without it. Failing the page instead would make a lagging view unreadable for exactly the
users who post.

## One store of posts and profiles

Each element used to own a copy of its post. Counts and quotes went stale, and the only cure was to drop every cached page after a
write, which lost the position on Back. Reloading a page and scrolling to an anchor would need all of its "Load more" requests
again. Elements now subscribe to one entity per post or profile, so a cached page is current when it returns, and 50 are kept.
The references are weak in both directions except from element to entity, or a live entity would retain every page that had shown it.
The store follows the user's own actions and whatever a later response reports. It does not poll for other people's changes.

A draft stores its record key at the first attempt to post. Restoring only the text would have published it twice after a lost
response and a reload.

A view finds the post of a poll, but not the poll of a post. Asking for every post would add a request each, so the client names
the poll in the post, and searches the author's host only in the Polls feed.

## What the tests missed

A grid placement error put the body of every reply and repost in a feed into the avatar's column. The desktop
tests passed, because all text was present. The phone test saw only a page of 453 pixels instead of 360; the
cause was obvious in the first screenshot.

To check the tests themselves, three faults were introduced together: following redirects, omitting the
comparison with the signed record, and sending the session token to the directory. Each made its own tests fail.

## Reading while the host hangs

A feed waited 10 s for a service token, and 30 s for the mutes.

| Option | Verdict |
|---|---|
| Read anonymously after a second | It shows blocked accounts without asking, whenever the host is merely slow. |
| Let a request name its viewer without a token | Every input is public, but apps may take the viewer for authenticated. |
| Store tokens and preferences, and renew them in the background | Chosen. If no token is stored, a notice offers after 1 s to read as a visitor. |

Position tokens cannot be compared, so the client returns that of the last response. Of two concurrent responses it can be the older.

## Why the tests were slow

| Cause | Evidence | Change |
|---|---|---|
| The full Chromium starts a renderer for the toolbar of each context | Eight empty contexts took 9.3 s of CPU time, and 3.6 s in the headless shell | The headless shell. The suite took 257 s of CPU time and 160 s before, at a load average of 85. Afterwards: 99 s and 67 s at 25; 177 s and 171 s at 50; 126 s and 192 s on two cores beside two busy loops. So the gain in wall time is not established. |
| One lock covered every npm install | By reading: all JavaScript tests waited while `test/peers` compiled SQLite | A lock per directory |
| Each package first builds the binary | 153 s of CPU time after a change. In one run `interop`, `jetstream` and `oauth` took 262 to 424 s; the OAuth tests themselves take 4.4 s. | None here |
