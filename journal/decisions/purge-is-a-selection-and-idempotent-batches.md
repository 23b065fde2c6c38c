# A purge is a selection, followed by idempotent batches

**Problem.** At 68e91c97, taking down 10,000 accounts took 10,000 commands and 366 s, and nothing could find them: the host stored no time, invite or address of a signup.

| Option | Result |
|---|---|
| A job on the server, with stored progress | Needs a job table, a leader's task, and commands to watch and cancel it. Not built. |
| One replicated command for many accounts | A new kind of command, which a member of 68e91c97 cannot apply, and a second path around each account's lock. Not built. |
| The client selects, and sends batches of 1,000. The host runs the ordinary change for all of a batch at once. | Chosen. The changes share fsyncs and uploads, every command is plain rows, and running it again resumes it. |

**Reversal.** Running the selection again with `reinstate` would also reinstate accounts that were down for another reason. So a takedown stores the standard `ref`, an earlier one keeps its own,
and the reversal selects by it. A reference derived from the flags would resume without an argument, but two waves selected by `--created-after 2h` would share it. It is random, and printed first.

**An account that evades.** A change is refused if the account has changed since the request was sent. The client retries such accounts in halving batches. A batch of one uses the existing reservation.

**Tokens.** A leader of 68e91c97 trusts every forwarded administration request, so a named token is checked by the member that receives it, and again by the leader.
An audit entry is a row in the command of its change. One entry for a batch would be smaller, but could not say which accounts had changed after a failure.

**Two faults that an independent, model-run test found.** `--from-file ""` counted as unset, so `--status active` beside it deleted every account. An empty value is now an error.
A viewer could not call `getInviteCodes`, but read live codes from the accounts that had used them, and signed up with one. Omitting the field would end counting by invite, and miss a code
that a reason or a report quotes. So the wrapper of all queries replaces each code in a viewer's response with a fingerprint, which selects and revokes as the code does.

**Measurements.** `go test ./test/spamwave -run '^$' -bench . -benchtime 1x`: 500 users, about 10,080 spammers and 3,000 reports; a host of three members with a file archive, two relays and two views,
on 8 reserved processors of a heavily loaded machine. The host's and the directory's hourly limits were raised in proportion, because the default admits only 8,000. Times are in seconds.

| Step | 20 posts each, 4 runs | 1 post each, 1 run |
|---|---|---|
| `accounts --count-by network` | 0.25 to 0.27 | 0.28 |
| `takedown`; then until both views hide all | 1.7 to 2.6; 1.9 to 2.7 | 2.0; 0.06 |
| `reinstate`; then until both show all | 2.2 to 2.6; 3.0 to 3.8 | 2.3; 0.11 |
| `delete-account` | 9.7 to 11.9 | 10.9 |

Each of the 13 to 18 handle changes during a wave succeeded.

**Wrong guesses and failures.** The views' delay looked like the cost of the benchmark's own reads, but those take 0.03 s. A first run never saw every spammer hidden. It selected only networks with more than
one account, which probably missed a late one; that was not confirmed, and it did not recur with one prefix. Closing reports broke the simulation's model, which now also reads the closed ones.

**The views' delay.** With 20 posts each, three of four runs miss the goal of 2 s for the views. A view's repairs end with the command, but its applier then runs for 2.5 s more: 47% of the
view's samples, mostly `sweepEntries`, which removes each hidden account's index entries before the next status is applied. A deletion costs five times a takedown, which has not been profiled.

The status alone hides an account, so a batch with over 16 inactive accounts now leaves their entries to the bounded jobs. Counts are marked as partial until those finish, as for one large account.

| Version, three runs each with 20 posts | Until both views hide all, s |
|---|---|
| Before | 2.0 to 2.2 |
| With that rule alone (71701e26), alternating | 2.0 to 2.1. I had missed that the engine put at most 16 changes of status in a batch. |
| With a deactivation weighing 4 instead of 64 in a batch (86afb52b) | 0.04 to 0.05 |

**What stands in the way.** The entries cost as much as before, about 2 s. A `reinstate` that follows at once shares the applier with their removal, and views then take 4.0 to 4.6 s instead of 2.8 to 3.2.
