# First use from the documentation alone

## Problem

The tests use the product as its code expects. This check used a fresh clone, the README and `docs/`, and read the source
only after each obstacle had appeared. It ran on 3 cores of a shared machine, where the first build took 51 s.

## What worked as written

- The account commands: backup, key rotation, migration, and recovery from a backup with a key file that had a BOM and CRLF.
- The API example; `Mumble-Min-Rev` with 200, 400 and 412; `subscribeChanges`. 12 of 12 timeline reads directly after signup succeeded.
- The apps tutorial, built outside the repository, on 18 nodes with replicated groups, 2 partitions and mirrors.
- Standalone daemons: invites, takedown, ban, quota, backup, restore, a mirror and a partition split. A post that a quota
  had withheld appeared once the quota was lifted.
- `deploy/nginx.conf` with nginx 1.22 on loopback, with only its port and certificate path changed: signup, a write, a proxied
  read and the WebSocket. Wildcard handles, the systemd unit and the Dockerfile were not tried.
- `mumble demo migration`, in 36 s.

## Obstacles

| Obstacle | Resolution |
|---|---|
| The README omitted the second terminal, `PATH`, the password prompt and how to start empty. | Added. |
| `account login alice` worked, but `follow`, `timeline --author`, `trace` and `audit` refused `alice`, with three different errors. | A name without a dot selects a stored account in all of them. |
| For a banned host, `trace` said "the commit has not arrived; the head audit will fetch it", which is false for that relay. | `trace` reads the relay's `getHostStatus`, and names the ban or quota and the command that lifts it. |
| After the first member of a replicated host was killed, `mumble post` failed although two members served. | Fixed independently in e044a66: commands cache the members. |
| `admin ban-host localhots:4100` printed nothing, so the typo looked like a ban. Four more `admin` commands were silent, also with `--json`. | Each prints its result. A relay update prints the host's row, where a mistyped host has 0 accounts. |
| `mumble post ""` published an empty post, as an unset shell variable would. | Usage error. |
| A view's URL in `--host`, or a relay's in `admin invite`, gave only `MethodNotImplemented`. | The error says to check the role. |
| Only the account commands advised on a refused connection. `trace` reported the last host that it tried. | Advice is added once, for all commands. A host that did not answer is reported in preference to one that lacks the handle. |
| `audit --view URL` asked for `cluster.json`. | The error also names `--directory`, which selects standalone nodes. |
| `mumble psot` suggested nothing, and `mumble help psot` had exit status 1. | The most similar command is named; status 2. |
| `admin` and `host` had no category in the help text. | Added, with a test over all commands. One list replaces the `init` functions that registered them. |
| `status` showed `0 B` for an unreachable node. | `-`, as for the other figures. |
| A view refused a service token without `lxm`, which the API page did not mention. | The API page now shows `lxm`, and the escaping of the audience. |

## Options not taken (reasoned, not measured)

- **Resolve any short name under the current host's domain.** `alice` could then silently mean a stranger. A stored account is unambiguous.
- **Refuse a ban of an unknown host.** An operator needs to ban a host before its first `requestCrawl`.
- **Use the default ports when `cluster.json` is missing.** `status` would report on a guessed set of nodes. The error names both alternatives.

## Left as it is

- The error for `account export missing/a.car` names a temporary file in the missing directory.
- A timeline read directly after `admin reinstate` was empty. A change of status has no revision, so `Mumble-Min-Rev` cannot wait for it.
- While a quota withholds a new account from the view's only relay, its reads fail with "this view knows no signing key". `trace` gives the cause.
