# One deadline for every wait for a stream

## Problem

Each timeout of the audit restarted while the node itself seemed to cause the delay. The evidence for that was the reader's busy time, which a relay controls. Independent tests found two ways to
produce it, and a third wait without any bound. All were still waiting after 135 s. But a view that catches up for half an hour must not take its honest relay's backlog for damage.

## Options

Compared by reasoning, apart from the last.

| Option | Why not |
|---|---|
| Only correct the evidence | Done too: the two cases now end after about 10 s. But the next hole would again be without a bound. |
| 2 minutes of wall time | Every long catch-up would fetch all active accounts from their hosts, just when the view is overloaded. |
| Credit for each applied commit | A relay that forwards real traffic and withholds one commit earns it without end. |
| Restart the time at each overload | One burst a minute is enough, and honest purges supply those. |
| **A clock that an overload slows** (chosen) | A relay whose accomplice host sends more valid commits than the view can apply delays a repair by up to 30 minutes. |

Such a flood cannot be told from an honest backlog, so some bound has to apply to both. The factor of 15 is a judgment, not a measurement.

The clock keeps its samples of the last 2 minutes, so any wait needs only its start time. Frames that have arrived are exempt: they wait for this node, and a purge can keep them for hours.
Their relay has 90 s of accumulated delay to serve them.

## What failed

My first sign of overload was a frame that waits for a worker. `TestOverloadedEngineFetchesNothingThatItsRelaysHaveYetToDeliver` failed, because the workers had taken every frame, and those waited for the sink.
Counting any work in the sink would make ordinary traffic an overload, so the source must also have an input that is over 2 s old, and must have sent mostly valid data.

## Tests

`TestNoRelayExtendsAWait`, `TestNoHostExtendsAWait`, `TestNoNamedViewExtendsAWait`, `TestDeadlineExpiresUnderAnyLoadUnlessTheNodeIsSuspendedOrPaused`. The waits for hosts had their bounds already.
