# The archive's object store and encryption

## Problem

A host rebuilt itself from what relays happened to keep, and relays and views lost their operators' policies with their
disks. All four roles needed one place outside the machine, with three properties: a write that fails if someone else
has written (to fence a former writer), secrecy from the store's provider, and ranges of large objects (video).

## Options for the store

| Option | Result |
|---|---|
| A server of our own, `mumble archive` | Not built. It is one more process to run and replicate, and every operator already has a directory or a bucket. |
| A portable blob library | Not tried. The interface needs only six methods, and compare-and-swap is the one that such libraries do not offer on every backend. |
| The AWS SDK's transfer manager for large objects | Not used: it is below version 1, and takes a whole part's buffer for a small blob. A sequential multipart upload is 30 lines. |
| The AWS SDK, and a directory with `link` and `flock` | Chosen. One contract suite runs on both, and on the in-memory store of the tests. |

In the directory, creation is `link`, which is atomic. Replacement holds `flock` only for a read and a rename, never for
an fsync. A directory whose root disappears while the process runs is a failure and not an empty store, because an
unmounted volume would otherwise look like a service that never existed.

## Lost responses

The SDK repeats a conditional write whose response was lost. The repetition then fails its own condition. So "condition
failed" cannot mean "another writer won". The archive reads the object back, and succeeds if it has the same plaintext.
The cost is that two writers of identical content both succeed; whoever must win alone writes a random value.

Only the S3 error code `NoSuchKey` means that an object is absent. A missing bucket and a proxy both answer 404 too, and
"absent" is the one answer that makes a node create a new service.

## Options for encryption

| Option | Result |
|---|---|
| One AES-GCM message for each object | No ranges, and a 300 MB blob needs 300 MB of memory. |
| Chunked AEAD of our own | About 100 lines of cryptography to get right: nonces, the last chunk, truncation. |
| age, with a symmetric recipient | Chosen. 64 KiB chunks, random access, and a maintained implementation. The recipient is 25 lines, and binds the file key to the object's name. |

Random access costs three requests for an object above 2 MiB (header, last chunk, range), and one for a smaller one.

The prefix of a service is its role and URL in plain text. A keyed hash would hide the URL, but a wrong key would then
select an empty prefix, and the node would start as a new service instead of stopping.

## Policies

The record is rewritten often, and a spam purge has tens of thousands of takedowns, so policies are not in it. One object
for each policy would make a start read them all one by one. They are in 256 objects, by a keyed hash. A reversed policy
keeps its key, since an old disk would otherwise bring back a ban that was lifted.

## Measured on SeaweedFS 4.18, on loopback, on a busy machine

| Request | Time |
|---|---|
| Conditional create or replace | 4 ms |
| Read | 2 to 3 ms |
| The server's first conditional write after its start | 13 s. The first guess was our retry policy, but later writes of the same client took 4 ms. |
| 80 increments of one object by 8 writers | 30 s. Contended conditional writes are slow there, so no object on a busy path has two writers. |
