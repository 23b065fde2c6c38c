# A purge stayed throttled in a view with idle processors

**Found by** a model-run analysis of `overload.yaml` on 33 machines. One view's batched purge went from a p99 of 3.1 s to 9.3 s. It was 20% idle, and its bulk workers neither ran nor waited for a turn.

**Cause.** A regression of [the promoted workers](../decisions/catch-up-speed.md). The backlog lowers its work in progress while the scheduler throttles it, and only a turn of the background class updated that flag.
With so little in progress nearly every turn was promoted, so one throttled turn kept the limit low. That this explains the whole slowdown is inferred from the metrics.

**Fix.** Promoted turns update the flag too.

**Test.** `TestThrottledTurnDoesNotLimitALaterBacklog`.
