# One process per test

## Problem

Full runs failed one rare test each, mostly with the race detector. The last was `TestLocalMailboxOfAReplicatedHost`: a sign-in got
502 `OutcomeUnknown` from a group without any fault.

A probe in the race build of `internal/host` slept for 20 ms in a loop, and another synced a file, on 32 processors at a load average of about 30.

| Phase | Duration | Goroutines | Runnable | Sleeps of over 200 ms | Syncs of over 200 ms |
|---|---|---|---|---|---|
| The serial tests | 190 s | up to 11,694 | up to 11 | 0 | 1 |
| The parallel tests, 32 at once | 45 s | up to 17,986 | up to 723 | 9, the longest 1.27 s | 0 |

So the process used about one processor for 190 s, and then stalled itself for longer than the election timeout of 400 ms. The disk was not the cause.
Ports were not either: a reservation is a lock that all processes see. 40% of the process's CPU time was in the kernel.

The 502 itself was not reproduced, so the stalls are its likely cause and not a proven one. Alone in its process, the test passed 60 of 60 runs at a load average of about 500.

## Options

| Option | Verdict |
|---|---|
| A longer election timeout in the harness | Tests would no longer run the default, and every other timeout of the product would still see the stalls. Only the five tests of `startMailboxGroup` have one, of 2 s. |
| `-parallel 8` | It shortens the stalls, and lengthens the run. Nothing bounds the sum over packages. |
| Repeating failed tests | It hides the product's own races, such as the one below. |
| **A process for each test, and one limit for all packages** | The kernel schedules a light test fairly beside a heavy one, and serial tests no longer leave processors idle. |

`test/isolate` is the `-exec` of `go test`, so building, vetting and reporting stay as they were. A race between two tests' use of one global variable is no longer detected in CI.
Builds that tests start (the simulation, indigo, an installation) are limited to about a quarter of the processors.

With the detector, `daemontest.Timeout` is four minutes. Some waits of the directory's tests need a large part of a minute of CPU time there. Without it the timeout is still one minute.

## Result

`.ci/run` passed in one piece at 635c4c93, in 1,382 s, on 32 processors that other work shared for most of that time, with the dependencies already compiled. That is one run.
The tests with the detector took about 400 s, and used about 40% of the processors in a sampled minute. The simulation's seeds then took 131 s, so they now run beside those tests, at a lower priority.
