# Following a standard directory

## Problem

Against a directory without a linearizable export, a view sent 85 export requests per second and one more request per commit. Third-party mirrors put the public
directory's limit at 500 requests in 5 minutes. No barrier fits into that, so the mode has to give up "never" and say by how much.

## Options

All were reasoned about; the last was built.

| Option | Verdict |
|---|---|
| Let each commit wait for the next poll | Adds up to 2 s, and is still no barrier, because the reference server numbers an operation only after it has acknowledged it. |
| Only the stream, with pings as proof of life | A stream that answers pings and delivers nothing would report no lag. |
| **The stream for speed, and polls for the bound** | The reported age is that of the last poll that reached the end. A stream that lacks a polled entry for 5 s is replaced. |

The subscription starts one entry early, like a barrier read, so a changed log is noticed. Commits wait once the age exceeds 30 s, which makes the lag a bound and not only a figure.

## Against the reference server

did-method-plc at 0a286ed on PostgreSQL 15, behind a proxy that allows 500 requests in 5 minutes, with 3,000 simulated hosts of one account each:

```sh
go test ./test/standarddirectory -v -directory http://localhost:2582 -hosts 3000
```

On a busy shared machine, the backfill, 3,000 commits and 100 key rotations took 39 s and 22 directory requests. The first commit after a rotation appeared after 233 ms at the median, and 354 ms at most.

That run found two faults outside the mirror. The view reported the time since its last ticket, 250 ms, instead of the lag. And a commit with a new key can now precede its
rotation, for which the view demoted an honest relay. In a second run, with the first fixed, the reported age was at most 2.2 s, with 21 requests in 36 s. A bad signature no longer counts against a relay in this mode.
