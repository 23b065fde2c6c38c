# A host without the directory reads its relays

**Problem.** A host cannot tell an outage of the directory from a partition that hides a move. It chose to keep writing, and [lost those writes](../bugs/former-host-without-the-directory.md).

**Design.** Each relay has a signed copy of the directory's log. With its cursor, the host stores the directory's key and Merkle frontier. When a renewal of its lease fails, it passes a challenge
through each relay, so that the copy catches up, and reads the entries after that frontier. They count only if they extend it to a checkpoint under that key. An account whose last entry names another host refuses writes at once,
and the leader fences it, which hides it from every read on every member. A starting host does the same before its first read.

| The host reaches | Writes | Reads |
|---|---|---|
| The directory | As before | As before |
| A relay that has the move | That account's are refused | That account is hidden |
| Only relays without it, or standard ones; or it has no relay | Continue | Continue |
| None of its relays, for 3 s | 503 | Continue |

| Option | Why not |
|---|---|
| Refuse writes without the directory | Its outage would stop the network. |
| Believe a relay's word, or a signed operation | One relay could hide any account. An aborted move is validly signed too. |
| Run a whole replica of the directory in each host | It stores and validates every identity, to learn of a few moves. |
| Refuse reads in isolation too | Owners and relays could not copy an account in the outage in which they need to. |
| Read the directory and then the relays in every renewal | Two timeouts of 0.2 s leave too little of a lease of 0.475 s. After one failure they run together. |

A copy can end between an account's departure from another host and its arrival here. So an entry counts only if the copy has all that the host has read from the directory, and the entry follows the last import.

**A mistake,** found by one of 1,000 simulated seeds: a renewal read the stored frontier in its own goroutine, and panicked when it outlasted the database at a shutdown. The host now ends such reads before it closes the database.

**Cost.** A host that reaches neither the directory nor a relay no longer accepts writes. With a working directory, a write takes one more read lock, and a host with relays sends two more requests with each saved cursor, at most every 30 s.

**What remains.** A relay that is cut off together with the host looks like one in an outage of the directory. A relay that needs over 0.2 s to answer a challenge can lag by its own delay. A standard directory signs nothing.

No fix is possible for that. A recovery must work while the old host is gone, so it cannot wait for that host. The host then receives the same messages with and without the move. It must either stop in every outage of the directory,
or serve after the move. A lease that the recovery waits out is the first choice with a delay. Views reject those writes, so only the clients of that host are misled.
