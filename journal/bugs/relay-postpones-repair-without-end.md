# A relay postponed a repair, or readiness, without end

**Found by** an independent, model-run test of ingestion. A withheld delete was still shown after 135 s if the relay sent bursts of forged commits, flooded a view of selected collections with
other accounts' frames, or failed `getFrames` for one frame only. A relay that replayed at half of real time kept a restarted view at 503.

**Cause.** The pause that penalizes forged frames, and the time to drop unselected ones, counted as the view's own overload, which restarts the timeouts. A
success for any frame reset the failure time of all. Readiness had no deadline.

**Fix.** Neither counts as overload, and each frame has its own failure time. Failed requests count toward `FrameFetchTimeout`. [One deadline](../decisions/deadline-for-streams.md)
ends these waits whatever the evidence.

**Cost.** A view that is overloaded for 30 minutes, and that far behind its relays, fetches from the hosts. A restarted view serves after 2 minutes, or 30 under
overload, even if it lags.

**Test.** `TestNoRelayExtendsAWait`. Only its case of a busy reader stands for the unselected frames, because reading takes no virtual time.
