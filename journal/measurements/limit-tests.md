# Testing limits at their boundaries

## Problem

Listing every limit for docs/limits.md showed that many had a test on one side only, or only with a smaller value, and that
none ran under a memory cap. The list also showed a missing limit: a standalone directory accepted any number of
identities from one address, into a log that is kept forever.

## The directory's rate limit

10,000 operations an hour per address, invalid ones included. The value was reasoned about, not measured: a host submits for all
its accounts from one address, so the host's own signup limit (30 an hour) would be far too low, and at 7,500 bytes each
10,000 bounds one address to 75 MB an hour. Exempting private addresses was rejected, because behind a proxy that omits
`X-Forwarded-For` it would silently turn the limit off.

## Holding requests open without sleeping

A concurrency limit needs N requests that are certainly inside the handler. Sending them and waiting would be a race. Go's server
answers `Expect: 100-continue` when the handler first reads the body, which is after admission, so status 100 proves that a request
holds its permit and status 503 that it was refused. That reaches the real values: 8,192 proxied requests peaked at 252 MiB in
the host, and 4,096 writes at 143 MiB (peak resident memory, one run).

The tests take their values from the documentation and not from the constants, so a change of either one fails.

## What they found

Every size, batch and concurrency boundary was exact at the first run, including a record nested 64 deep inside a batch request.

Filling a relay with 10,000 banned hosts did not finish in 128 s on two cores of a heavily loaded machine. By the code, each banned
or unused host waits on the engine's general progress channel, so every policy change and every stored batch wakes all of them under the
engine's mutex. With each waiting on its own signal instead, the same test took 26 s (three cores, the same loaded machine, one run), and the relay
peaked at 450 MiB.

## Limits of minutes or gigabytes

We first left these untested, because they did not fit a test run: a view's 8,192 waiting reads, for example, must all arrive within their
5 s timeout. In one process with `testing/synctest` they run at their real values in seconds. That found two things. Keepalives extended a stalled
subscription's timeout by up to 20 s (fixed in 4f21613). A timeline of 1,000,000 follows does not fit the default cache, which is now documented;
whether it meets the 10 s fill timeout in real time was not measured.

## Downloads, the import and the quota

A download has no request body, so `Expect: 100-continue` cannot hold it. An unread response can, but 1,024 of them could fill
gigabytes of socket buffers (reasoned, not measured). The test's sockets therefore have a small receive buffer and segment size; the host peaked at 239 MiB.

The import is a valid repository of exactly 4 GiB, and of one byte more, generated while it is sent without `Content-Length`. Its records
are mostly zeros, so the test does not show the cost of storing incompressible data. It took 98 s and the host peaked at 567 MiB. The quota test gives a real relay
a synthetic host with 100,001 accounts: 20 s on six cores and 25 s on two, with a peak of 274 MiB. The machine was shared and heavily loaded. Both tests,
and the 19 s of uploads that reach the blob rate, are too slow for every run. None of these boundaries was wrong.
