# A review of the changed tests of clients' budgets, the web client and media

These changes since b3ba5c42 were checked by an independent model reviewer who wrote none of them. The question for each was whether its replacement is as strict.
No assertion of an ordinary test was changed. The deleted tests were expected failures.

| Former test | Replacement | Verdict |
|---|---|---|
| `settings.test.js` | Five helpers moved to `move-steps.js` | Unchanged |
| `known-issues.js`: four cases of moves and deletions, and the interrupted move | `moves.test.js` | Stricter: they assert the texts, and that the former copy can be deleted |
| `known-issues.js`: outages of the view, the block, the GIF, the false video, 501, searches, sign-in and sign-up | `messages.test.js` | Stricter. The block also covers a like and a reply. It pauses the clock, so it does not cover a view that takes over 2 s, which the manual exempts. |
| `known-issues.js`: the edit, the maintenance page, the deactivated author | `safety.test.js` | Stricter: three kinds of page, from the host and from the directory |
| `known-issues.js`: reload, failed refresh, Back, the fourth level, the inner quote | `navigation.test.js` | Stricter: the position is compared to one pixel |
| `TestKnownIssueHDRThumbnailHasAnotherToneMapping` | `TestHDRFramesLookAsInChromium` | Stricter: the same input among eight, within 5 instead of 8 |
| `TestKnownIssueAnimatedPNGIsServedAsItsFallbackImage` | `TestImagesLookAsInChromium` | Stricter: it also checks the frame's offset |
| `repeated_upload_exceeds_the_quota.py` | `TestStoredBlobCanBeUploadedAgainWithoutFreeQuota` | Stricter: other content of that size is still refused |
| `host_above_its_rate_is_shown_as_active.py`, `doctor_passes_throttled_host.py` | `TestDiagnosisOfAHostReportsThatItExceedsItsRate` | As strict |
| `relay_publishes_far_above_host_rate.py` | `TestRepairsStayWithinTheHostsRate` | Stricter for what is published. Neither counted what is downloaded, which [had grown](../bugs/throttled-repairs-download-their-backlog-repeatedly.md). |
| `one_host_stops_collection_listing_of_relay.py` | `TestHostWithEndlessPagesNeitherHidesOtherHostsNorKeepsTheListingOpen` | Stricter: the listing must also end |
| `stalled_requests_block_exports_of_view.py` | `TestStalledRequestsDoNotBlockExports` | Stricter: the first export must succeed |
| `proxied_bodies_exhaust_host_memory.py` | `TestProxiedBodiesStayWithinTheClientsShareOfTheBuffers` | It counts held bodies instead of resident memory, with a lower bound |
| `followed_dids_stay_in_view_memory.py` | `TestFormerFollowsTakeBoundedMemory` | It reads the table's size instead of the heap's. `TestFollowsOfAccountsWithoutAnIDStayExact` adds the answers. |
| `long_reports_stall_viewer.py`, `blob_of_deleted_records_starves_host.py` | `TestRedactionReadsNoRowForEachLetter`, `TestDeletedRecordsOfABlobAreSearchedOnce` | They count rows instead of seconds, which is exact |
| `replaying_subscribers_delay_writes.py`, `jetstream_replays_delay_reads_and_commits.py` | `TestReplayWaitsForItsTurnAndHoldsNoneWhileItsSubscriberStalls`, `TestReplayThatMatchesNothingRunsAsBulkWork` | They assert the turns instead of latencies. The first did not assert the class, so `TestReplayIsBackgroundWorkUnlessItIsPrioritized` was added. |

The new tests of these changes were also read for dependence on real time. None has a sleep or a speed limit. The browser tests wait up to 30 s for an element, and need a toast to outlast two calls, for which it has at least 6 s.
