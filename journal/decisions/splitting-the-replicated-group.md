# Splitting replication.Group

**Problem.** `Group` had 72 fields in one list. Whether a member may trust its disk was decided by three of its methods, which read and wrote those fields
under a lock, so only tests with real members and real time reached them. `startup.Decide` was pure already, but it covers only the data in the archive.

| Option | Result |
|---|---|
| Packages with their own locks for the driver, snapshots and the HTTP API | Not built. All three read and step the Raft node under one mutex, and each would need most of `Group` as its interface. New locks on the commit path would also need new fault testing. |
| One decision for the archive and for Raft's promises | Not built. A restore changes the disk between the two, and services without an archive need only the second. |
| **Move out what needs no Raft node, and group the rest by component** | Chosen. No lock, goroutine, message or stored format changed. |

| Package | Job |
|---|---|
| `rollback` | `Assess`: whether a starting member waits, suspects a rollback, or takes a vote floor. Also term ranges and the record of rollbacks. |
| `readindex` | Batches read barriers into rounds |
| `stages` | Selects the next append or apply |

`Group` now has 41 fields. Twelve are components, each declared in the file with its logic. The target of 25 is missed: the others are the Raft node,
its status and the member's configuration, which nearly every component reads.

**The model.** `rollback/model_test.go` searches all 94,488 states that three members reach by crashes, reboots, old or empty disks, partial polls, elections and replication.
With at most one lost disk, no member without a committed entry can be elected. With more, its majority suspects a rollback. A stopped group whose members all
answer can elect a leader. The existing rules passed unchanged.

Seven rules were then broken one at a time, and the search found six. The seventh, that a proven disk waits for a majority, protects against a member that has run
on another machine, which the model lacks. It also lacks terms, changes of membership and groups of five. A table of cases and the tests with real members cover those.

**Code for earlier releases.** None was left that only serves a running node from before 68e91c97. `SupportsQuiescence` stays because 68e91c97 reads it.
