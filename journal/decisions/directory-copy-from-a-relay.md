# A node's copy of the directory from a relay

## Problem

Every new relay and view read the directory's whole log. At the public directory's rate limit that is about 28 hours each. `--directory-bootstrap` took
another server's export, but no Mumble node served one: a relay kept the log only of a directory that signs it.

## Options

Compared by reasoning. The time of a large copy was not measured.

| Option | Result |
|---|---|
| Copy a relay's table of identities | Smaller, but nothing in it can be validated. |
| Take a signed log from the view's relays by default | Safe, but a relay's pages are not filtered by slot, and it serves two readers at a time. So it is a flag. |
| For an unsigned log, read the directory again in the background | Proves that nothing is omitted, at the cost that the copy was meant to save |
| For an unsigned log, compare the copies of two relays | They may share their source. |
| **Signed pages under a key that the directory has named; unsigned pages from a named source, with random comparisons** | Chosen |

A relay now also stores an unsigned log, in blocks that name their predecessor, because a standard directory's numbers can skip. It serves them as a standard `/export`.

The comparisons use a third of the request budget, about one page in 3 s. They find a copy that is wrong throughout, and probably not one that omits a single rotation.
That is why the source of an unsigned log must be named, and the manual says to trust it. Pages before a mismatch are already merged, so the verdict is stored, and a restart does not clear it.
