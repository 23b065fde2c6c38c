# What a search keeps between assemblies

## Problem

A search reads windows of candidates from the partitions, and each window ends one assembly and starts the next at a later snapshot. Four bugs had that cause:
[a lost mark](../bugs/search-loses-the-mark-of-an-earlier-window.md), [a reactivation](../bugs/search-shows-part-of-a-reactivated-account.md),
[a replaced cache](../bugs/search-keeps-windows-of-a-replaced-cache.md) and [a new name](../bugs/account-search-omits-a-renamed-account.md).

## Options

Only the chosen ones were built. For the candidates that an earlier assembly has rejected:

| Option | Verdict |
|---|---|
| Keep the rejections, and their marks | My first plan. But a rejection also depends on the viewer's blocks, on lists and on labels, so it can be wrong at the next snapshot without any mark. |
| Evaluate every window in every assembly | Right, but quadratic: about 27,000 evaluations for 8 windows, against 6,000. |
| **Use earlier results only to find the next window, and evaluate all again for the response** | Chosen. Nothing of an earlier assembly reaches a response. |

For an account that becomes visible after a window was read:

| Option | Verdict |
|---|---|
| Search again until none has | No bound while accounts sign up or move. |
| Only mark the response | Each sign-up would mark the searches in progress. |
| Search for that account alone | Only the index of posts has a term for the author. |
| **Search again once, then omit such an account and mark** | Chosen. It at most doubles the work. |

A replaced cache or a reset feed always discards the windows, as it restarts any other read.

The changes between a window and the last snapshot are [indexed once for each node](../bugs/search-scans-new-records.md).

## Cost

Three alternating runs on two of 32 processors, at a load average of about 200, with all fixes of marks and of slow partitions. The spread between runs exceeds every difference but perhaps the last.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkEndpoints`, µs of processor time: timeline | 30.8, 18.3, 23.1 | 22.2, 23.8, 18.3 |
| Author feed | 19.3, 20.3, 18.8 | 19.5, 20.3, 17.4 |
| Thread | 3.9, 5.3, 4.4 | 4.2, 3.5, 5.3 |
| Profile | 3.8, 4.2, 2.9 | 4.2, 3.8, 3.7 |
| Followers | 16.4, 13.7, 15.1 | 18.0, 14.2, 15.4 |
| `BenchmarkSearch`, ms, with the in-memory partition's scan: one window | 4.0, 3.9, 3.1 | 3.5, 3.7, 4.2 |
| One ranked window | 7.1, 4.6, 4.0 | 3.6, 4.5, 4.4 |
| 1,000 candidates, all rejected | 37.3, 14.0, 12.2 | 16.4, 16.5, 15.6 |
