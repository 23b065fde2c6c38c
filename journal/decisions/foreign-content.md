# Records and commits of other implementations

## Problem

Verification checked each record against the data model. One float, which the reference host writes for any JSON number
with a fraction, was rejected together with every later commit of its repository, so the account's deleted posts stayed.
An import refused the same archive. Three more refusals were of this kind: a commit that names a path twice, a link with a
non-ASCII character, and blobs referred to as `{cid, mimeType}`, which a migration left behind.

## Options for a record outside the data model

| Option | Result |
|---|---|
| Allow floats and a greater depth | The next case (an indefinite length, unsorted keys, an empty block) stops a repository again. |
| Skip the record | The view can no longer recompute the MST root, and an import loses data. |
| **Keep it as opaque bytes** (chosen) | Verification needs only its hash. A host still validates what it is asked to write. |

Paths follow the same rule: a signed tree may have any key that the reference MST accepts, and a new write needs an NSID.

Removing the check was three lines. The work was in the code that had relied on it, found by reading each consumer:

- The view's record packing uses the bytes 0xfc to 0xff as markers and rewrites text heads canonically. An indefinite
  length (0xff) or a non-minimal head would have come back with another CID. Such records are now stored verbatim. The
  fuzz target had skipped invalid records; without that it ran 391,000 inputs and found nothing more.
- The host stored only a record's digest, so an imported CID with the raw codec changed the recomputed tree. That was
  possible before this change, too.
- The search for blobs recursed through `Get`, which is quadratic in the depth. It now reads the record once.
- One record without a JSON form would have failed its whole `listRecords` page.

## One path, several operations

The reference host lists one operation per write of a batch, each with the `prev` from before the batch. The commit was
refused, and arrived 10 s later through the head audit. Operations are unsigned claims that the inversion proves, so it is
sound to reduce them to the first `prev` and the last `cid` of each path. The script measures 0.1 s now. The record of an
intermediate operation is not in the frame, and is no longer required.

## Legacy blob references

They keep a blob stored and listed. On a new write they are accepted, which lets an imported profile be edited, although
the reference host refuses them. Their blob need not exist then, because an app's own object may have those two fields.
A format migration adds the references of stored records. It reads every record once.

## Left

An export in streamable order that omits the second copy of a record must still have the first among its first 16 MiB of
records. A view shows no post that is outside the data model, but stores it.
