# One subscription for each labeler

**Problem.** A view never resumed a labeler that allows one subscription a second or one at a time, and so showed what it had taken down. The [check of the stored cursor](../bugs/restored-labeler-passes-the-cursor.md)
used up the allowance before each resumption, and each retry began with it again. The check of the stream's end opened two more beside the stream. All three cases of `TestLabelerThatLimitsSubscriptionsIsResumed` timed out.

**Design.** A delay between the probe and the subscription would fit only one limit. Instead the subscription starts one event early and compares that event, so that probe is gone. The check of the end closes the
stream first, sends its probes one after another, and repeats a refused one. It runs only until the process has reached the end once. A labeler that answers no probe counts as complete after a minute of silent subscriptions.

**Restarts.** A node was ready after a labeler's first failure, and answered reads even before that. Redacting reads now give 503 until it has caught up. Waiting without limit was rejected: a labeler that is gone would
stop the view. The limit is 20 s without a label. So a single view that restarts while its labeler is down refuses reads for 20 s, and then cannot know what was issued while it was down.
With several query nodes, the [partitions have those takedowns](exact-counts.md).

**Versions.** A label with a `cid` applies to that version. The first design only compared the CID on read. A later label for an older version would then have replaced the takedown of the current one, so the version is part of the row's key.
The comparison loads the record only for a subject that has such a label.
