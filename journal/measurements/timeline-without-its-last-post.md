# A timeline lacked its last post during a move (not reproduced)

[One check](independent-check-of-the-fixes.md) saw this once, with servers of e71e2c6, and its logs are gone. This is a second attempt, by reading that release and today's code, and by a targeted test.

| Hypothesis | Finding |
|---|---|
| The read omitted the post as a late item | No. An account's own feed has no late items, and a repository in `Mumble-Min-Rev` is always shown whole. |
| The revision was met while the account's entries were being added again | No. An active account is withheld during that sweep in both releases, and then has no revision. |
| The viewer was inactive, and got an empty timeline | Only without a status, which e71e2c6 accepted. A move sets `deactivated`, which it refused. |
| The move dropped the client's minimum revision | No. It stores the new host's head, and a token of the new key needs the new epoch. |
| A higher revision of the new epoch met the minimum, although it lacked the post | Possible in e71e2c6, which compared numbers; 6f2332c5 fixed that. It needs a move that loses the post, which the check would have reported too. |
| `mumble post` was killed after printing the URI, and before storing its revision | Possible by reading, and not tried. The next read then has an earlier minimum. A host's proxy now adds the caller's head, so it remains only with `--view`. |

`TestTimelineHasTheLastPostDuringMoves` moves an account of 1,200 posts four times while it posts, which withholds it and reveals it in parts. Two clients read with the session of the last post, from a cache of about 200 KB.
In 25 runs (100 moves), 20,066 timelines were answered and 8,229 refused, and none lacked the post. Without the minimum revision the test fails within a second.

The cause remains unknown. No path was found by which today's view answers a met minimum revision without its post.
