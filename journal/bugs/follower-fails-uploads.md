# Followers failed writes that the leader accepts

**Found by:** independent, model-run tests of hosts and of third-party clients.

**Symptom:** A write with `Upgrade: h2c`, as from `curl --http2`, and any upload that lasted over 5 minutes, got 502 at a follower. A graceful
handover failed each upload above 8 MiB.

**Cause:** The follower passed the upgrade on to an HTTP/2 transport, which refuses it. Its server's timeout for a whole body applied, although the
leader's handler extends its own. It kept only 8 MiB for a repeat.

**Fix:** The upgrade headers are dropped. A forwarded body has a timeout of a minute without progress, and the leader applies the limit of 5 minutes
where its handler does not extend it. A member keeps the first MiB of a body in memory and the rest in an unlinked file in its data directory.

**Cost:** Each upload above 1 MiB is written once more, without a sync, on the member that receives it. Memory per upload falls from 8 MiB to 1 MiB.

**Test:** `TestFollowerIgnoresAnOfferToUpgrade`, `TestUploadMayTakeAnyTimeWhileItProgresses`, `TestLargeUploadIsSentAgainToTheNextLeader`.
