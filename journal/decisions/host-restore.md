# Restoring a host

## Problem

Three scripted restores of the release lost acknowledged data although the relay had all of it:

| Input | Result | Cause |
|---|---|---|
| 10,001 commits of one account since the backup | None came back, and the account took writes on its old head | `getCommits` refuses more than 10,000 per account or a million in all, and the host took a refusal for "unsupported" |
| The backup started as a group of three | No recovery; sequence numbers named two commits; a deleted post was back | "The other members detect an old disk" is false when all of them start from one backup |
| An account deleted after the backup | Views showed it again | A status is in no commit, and a relay's word for it cannot be trusted |

They share a cause: recovery was a special case of one member, for commits only, through a method meant for small repairs.
The options below were reasoned about. Only the chosen ones were built.

## When recovery runs

The replication layer says whether a group's state is current, unverified (a majority rebooted, or has old disks) or
restored. No member answers until the leader has caught up and confirmed it. One member is a group of one.

| State | Waits for | Why |
|---|---|---|
| Current, as after a restart of the processes | Nothing | |
| Unverified | One relay; the others are compared while it serves | Usually a reboot, which should not depend on every relay |
| Restored, or a relay's cursor is ahead | Every relay and the directory | Each relay may have commits that the others lack, and accounts may have moved |

The release started after 10 s of silence, because otherwise every restart depended on a relay. A restart of the process
now proves its disk current, so the default became "no limit", and `--recovery-timeout` is the operator's override.

Sequence numbers continue from the time in microseconds at every such start, and at a host's first, which may replace a
lost disk. My first version compared heads only if a relay's cursor was ahead. A relay also gets commits by repair,
which moves no cursor, so the heads are now always compared.

## Commits

| Option | Verdict |
|---|---|
| Page through `getCommits` | The relay's log has no index by account, so each page of 1,000 accounts or 10,000 commits scans all of it again |
| An index at the relay | A write for each commit of the network, for a rare event |
| A new method that scans the log for one host | One pass and little traffic, but no standard relay or earlier release has it |
| **The relay's standard stream from cursor 0** | One pass, no limit, resumable, and every relay has it |

The stream is read only if some head is missing, and only until none is. It costs a download of up to the relay's
retention, 16 GiB by default, however small the host. If that hurts, a filter by host is an additive parameter.

Replay used to wait for an fsync after each commit. It now uses the pipeline of ordinary writes, with 1 MiB in flight.
A relay republishes a key rotation as `#sync`, so a `#sync` whose root is unchanged is replayed too.

## What no commit holds

| Option | Verdict |
|---|---|
| The account's key signs each status | Stops the reported fault. Accounts created since the backup still vanish, and one that rotated its key is left with a key that the directory no longer names |
| The same, and keys derived from a secret of the host | Recovers the repositories, but nobody can sign in to them, and a password that was changed after a theft is valid again |
| A status record in the repository | Visible to every app, and a deletion removes it |
| **A seal: the whole account row, encrypted and authenticated** | One mechanism for status, keys, handle, password and the fence of a move |

Only the host ever checks a seal, so it is AES-GCM under a key derived from the host's rotation key, and no signature. Every
change of an account other than a sign-in or a refresh emits one in an `#account` event. A relay keeps the latest per host and
account in its store, so a deletion is remembered after the stream has expired, and does not republish it.

The price: whoever steals any backup can also open later seals, with their signing keys and password hashes. That
backup already has the rotation key, which can take over the same identities.

A relay cannot forge a seal or move it to another account, but it can return an old one. A seal names the account's
revision, and commits above it prove a later activation. What remains is that a relay which withholds both the activation
and every later commit leaves the account as it truly was at that time; any other relay corrects it.

Recovery issues no seal of its own, because that would outrank the real ones at a relay that is read later.

## Relays with an incomplete copy

An independent check emptied the relay before the restore. It then had no seal from before its new subscription, and the
host took that for "no change". A relay now also copies all of a host's seals when it subscribes, and daily. Having the host
emit them again would put an event for every account into the stream. An account that has not changed since format 2 has
no seal: one with an invented time could override a change made by a leader of the earlier release.

The same check found that a relay that had banned the host counted as read. A state that is known to be old now needs one
relay that has neither banned nor throttled it. A relay that has never heard of the host still counts, because no wait can give it a copy.

## Commits after a key rotation

Replay cannot pass a `#sync` that changes the root. After "deactivate, rotate, activate, post" a relay published one in about
half of the runs: it read the new epoch's head, which had the post, and `getCommits` could not link that to its own head.
The first fix let the relay resume at a held `#sync` with an unchanged root. Its test's mock host sent one at the activation,
but the real host never published a commit that it had signed while the account was inactive.

Now the host announces such a head with a `#sync` at the activation. A relay that enters an epoch with a changed root waits
for the stream's first commit, with the timeout of any commit in transit, resumes there, and calls `getCommits` again.
No rule for accepting a commit changed, and views do not wait.

| Alternative, not built | Why not |
|---|---|
| Sign the rotation's commit only at the activation | An export of the inactive account would not verify |
| `getCommits` returns the commits after a gap | It changes the method, and still lacks the unpublished commit |
| A relay republishes commits of the former key | It would also cover a write directly before a rotation, but a relay cannot tell those from commits issued after the epoch ended |

## Gaps in a relay's stream

Three histories still fenced an account at an old head: its key changed before the relay had verified a write, the stream
stalled after a rotation, or it moved away and back. Each fix above had made one kind of gap rarer. But a stream holds only what
views may apply, and a restore needs more, so some gap always remains.

| Option | Verdict |
|---|---|
| Read the records from a view | A view stores the content of the collections that it indexes only |
| Replay the other host's commits after a move | Needs a relay that follows both, and lets a former host's key write here. A first move is not covered. |
| A relay stores every repository | The disk of all hosts together |
| **The relay keeps the host's frames that it did not apply** | Needs no request, so it covers a host that dies, or an account that is deactivated, before the repair. Not the frames that never arrive, nor an import. |
| **The relay copies the repository after a gap** | Covers any cause, once the host has answered |

Both are built, in a second event log with a quarter of the stream's retention. The relay verifies neither, and the host accepts
only what one of its own keys has signed. Without the frames, the test of the changed key fails; without the exports, those of the
stalled stream and of the moves do. The price is one download by each relay for each move, and for each `#sync` that changes a root.
A rotation alone downloads nothing, and views download no more than before.

With the export in place, the stalled account had its records and was still fenced: the seal with its new key had been in the
stalled stream too. A relay now also fetches an account's seal when its epoch or status changes.

## What is still lost

Blobs, preferences, sign-ins and uses of invite codes since the backup reach no relay. An account whose commits no relay retains
is fenced at its old head, which stays readable. One that moved here, and that no relay had copied yet, comes back
deactivated, so that views do not take an empty repository for its content.

## Erasing a deleted account

The command that deletes an account marks its key ranges, and each member rewrites them and drops its Raft log. The
first version of the test, which searches every file, still found the email address: the mark of the index row's range
was itself a key that contained it. I first blamed a tombstone that Pebble had moved without rewriting. The two small
index tables are now marked whole, which also covers former addresses. The stream's copy leaves with its retention.

An independent check with random histories found the remaining gap: a move, and a deactivation before the relay's copy. A host exports no
inactive account. Worse, the loss was inferred from the flags "fenced and not deactivated", so this account's ordinary activation gave up its
commits silently. The restore now stores the head at which it left an account incomplete. The head that an inactive account signs at a key
rotation is in no stream either, so it counts as lost although no record is; sealing the root as well would tell them apart.
