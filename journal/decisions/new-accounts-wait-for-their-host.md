# A new account waits for its host

## Problem

Anyone can name any host in the directory, and sign a first commit with the identity's own key. A view stored that commit on a relay's word, and
hid the account only when the host's next listing lacked it: for seconds, or without end if the host refused listings.

## Options

| Option | Result |
|---|---|
| Treat the first commit as a gap (an [earlier attempt](../bugs/replay-shows-lost-account.md)) | The host's head was usually ahead of that commit, so an undamaged account was exported and skipped its revisions. |
| Store the commit, and put the account into the unconfirmed set until the host reports it | Not built. The set is rewritten whole, a stored account is already in counts and lists, and any member of the set marks reads as incomplete. Sign-ups never stop, so neither would that. |
| **Hold the commits, and ask the host only whether the account exists** (chosen) | Nothing is stored before the answer. |

The earlier attempt failed because it asked one question for two purposes. The host's signed head shows that the account exists; it does not show that
anything is lost. So the check opens no gap and is not required. Once it is answered, the held commits apply in order, and later ones are awaited from
the streams by the ordinary "lost or late" decision.

A held commit keeps its stream's cursor from advancing. So the check becomes a stored repair as soon as it fails, or at once if the host is known to be failing.

## Cost

A sign-up's first commit takes one more round trip to the host and one more identity barrier. A view makes one batched `getHeads` request for the sign-ups
that wait, or two requests for each on a standard host. A new account of an unreachable host gives 503 instead of being shown. In exchange the table of unlisted accounts
and its two checkpoint writes per sign-up are gone; a migration checks the keys that an earlier release has left.

Tests: `TestAccountThatItsHostNeverHadIsNotStored`, `TestNewAccountIsAppliedFromTheStreamsOnceItsHostReportsIt`, `TestNewAccountOfAFailingHostIsUnconfirmedAndHoldsNoCursor`.
