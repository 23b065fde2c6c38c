# Verifying a post in the browser

**Problem.** A "verified" mark that the view computes says nothing about the view. The browser has to
check the host's record proof itself. Most accounts sign with K-256, and Chromium's WebCrypto answers
`NotSupportedError: Unrecognized namedCurve` for it. Everywhere else we take cryptography from a library.

## Where K-256 comes from

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| `@noble/curves` from a CDN | A local network must work offline, and a third party could change the verifier. |
| The same, copied into the repository | We commit no fetched code. |
| The same, installed by npm before the build | `go run` and `go install` would no longer produce a complete binary. |
| Our Go verifier as WebAssembly | It needs either a build step or a committed binary. |
| Verify only P-256 | The host's default key is K-256, so nearly every post would be unverifiable. |
| Ask the view or the host | They are the parties being checked. |
| **ECDSA verification in BigInt** | Chosen: 83 lines in `proof/curves.js`. |

This exception is narrow. The code signs nothing and sees only public values, so timing leaks do not
matter. SHA-256 and P-256 verification remain WebCrypto's. Affine coordinates with one inversion per
addition are the slowest usual method and the easiest to compare with the definition. In Chromium, on a
shared machine, five consecutive calls took 17.6, 9.9, 8.2, 7.5 and 7.1 ms (P-256: 1.6 to 0.2 ms). That
is once per click, so Jacobian coordinates were not tried.

`test/browser/proof.test.js` checks it against the interop vectors (high S and DER are rejected) and
against OpenSSL signatures, including those of the keys 1 and n − 1, which reach the doubling and
infinity cases of addition. It also flips one bit in every byte of a real proof; each is rejected.

## Verifying what is displayed

Comparing the CID is not enough: a view can send the right CID with other text. The decoded signed block
is compared with the record object that was rendered. A post view also repeats the record's images and
link in `embed`, which the signature does not cover. Instead of comparing that second copy, the client
renders from the record, and takes from the view only the origin of the images, which must equal the host
in the DID document. The author's DID must be the URI's, and the document must claim the handle.

The unsigned commit is the signed block with the `sig` entry cut out, so it needs no encoding.

A server that does not respond gives "Could not be verified", not "Verification failed": otherwise an
outage would accuse an honest view.

## What it cannot prove

The view serves the JavaScript and names the directory, so an operator who changes the client can show
anything. The check protects against wrong data behind an unmodified client. The browser
[verifies the operation log](../bugs/web-verification-trusts-directory.md), but cannot tell that it is complete, and checks the handle in one direction.
Counts, profiles, quoted posts and image bytes are not covered. The panel states these limits.
