# A view fetched an account that was waiting in a busy relay

**Found by** runs of `catch-up-small-view`, in which the view fetched 9 undamaged repositories while each relay had thousands of deferred commits, and of
`purge-small-relay` with [the spool](relay-backlog-delays-host.md): 48 and 21 fetches.

**Cause.** A relay lets other accounts overtake the backlog of one. Once its stream was 3 s past that account's newest commit, the view took the commit for skipped.

**Fix.** For 10 s after a relay has delivered a new commit that is bulk or overtaken, that account's later commits are in transit, for at most 2 minutes.
The audit keeps such heads aside, with its cursor, and goes on. A change of status does not wait. Two runs of the purge then fetched nothing.

**Cost.** A final commit that is lost right after a bulk one is found after 10 s instead of 5. One lying relay can postpone a commit that the other has lost
by up to 2 minutes, until it is caught with a false frame. An account of which a relay delivers nothing for 10 s, or whose first
deferred commit is 3 s late, is still fetched.

**Test.** `TestAccountThatARelayLetsOthersOvertake`.
