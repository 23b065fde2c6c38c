# A copy of a host announces itself only from its public URL

**Problem.** A rehearsal [stopped the real host](../bugs/rehearsal-stops-the-real-host.md) whenever that could not answer a check. The earlier conclusion, that the copy then has the same inputs as a real restore, was wrong in two ways:
its archive is in another store, and its public URL does not lead to it.

**Design.** Each term stores the identity of the archive's store. For a bucket, that is the endpoint, the name and the prefix. For a directory, it is the path, with the inode number and the change time of an empty subdirectory,
which no copying tool can set. A restore that finds another identity marks the state, in the command that starts its term. A marked host serves, but gives the directory its incarnation only once its public URL, or a relay, returns that incarnation.
Relays have always taken it from that URL. Until then the host repeats the check for a running original, and stops if it finds one.

| Option | Why not |
|---|---|
| A flag for rehearsals | The mistake is to start the copy with the usual flags. |
| A flag for a real restore from a copy | It breaks a documented procedure at the worst time. |
| Wait for the public URL after every restore | A former group with `async` that is cut off from the archive must stop before the new one serves, even while the URL still leads to it. |
| Read the original archive from the copy | A rehearsal's machine often cannot, and a real loss looks the same. |
| Let the real host announce a higher incarnation | An old machine that returns after a real restore would stop its successor. |
| The path or URL alone | A rehearsal on another machine mounts its copy at the usual path. |

**Cost.** One archive at two paths or endpoints, or after a `chown -R`, counts as a copy. Its restore then fences the former group in the archive as before, and in the directory only once the public URL leads to it.
A restore from a backup file of an archived service, without that archive, counts as a copy too.
