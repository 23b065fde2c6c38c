# The benchmark missed an unmarked omission

## Problem

With `Mumble-Incomplete: records` removed from the view, `dead-hosts.yaml` reported no wrong answer. A moving account is withheld only briefly, its loaded posts are
too old for a first page, and a tenth of the responses is decoded. In a run with 100 moves, none of 14,402 ordinary responses was marked, so none could have shown the fault.

## Options

| Option | Result |
|---|---|
| Decode every response | Still no response with an omission |
| Make the moving accounts popular, or their moves slow | Changes the workload, and the share of marked responses that it measures |
| **A reader for each move, which asks for that account's profile, post, follow and like** | Chosen. It adds up to 200 reads/s during a move, which count in no other figure. |

## Result

A copy of the workload with 4,300 accounts, 500 commits/s and no reboots, on an overloaded machine, one run each.

| View | Benchmark | Wrong answers |
|---|---|---|
| Without the mark | Before | 0 |
| Without the mark | With the readers | 2,879 in 9,610 reads |
| Correct | With the readers | 0 in 14,247 reads, of which 3,256 were marked omissions |
