# A view receives each frame once

## Problem

A view with two relays received 5,630 bytes for a commit of 2,663, and used the earlier copy. That made the failure of a relay free, which had to stay nearly so.

## Options

| Option | Result |
|---|---|
| Read one relay, and reconnect to another when it fails | An earlier version. The reconnection cost 125 to 280 ms of p99, and a withheld commit waited for the audit. |
| Half of the slots from each relay | Not built. It balances the relays, but half of the commits take the slower path, and between sites that is a round trip. |
| The other relays announce, and the view sets a timer for each announcement | Not built. A timer and a queue in the view, and a write for each of the relay's batches. |
| The other relays announce 10 to 20 ms late | Chosen |

The server delays and batches its announcements, so one that arrives before its blocks is already a miss, and takes the existing path of a bulk commit's announcement: `getFrames`.
One whose blocks are still being verified waits behind them, and is fetched only if they turn out to be forged. So the choice of a relay cannot change what is applied, and needs no trust.

**Which relay.** All send blocks for a second, and the one that supplied most of the applied commits remains. That one count covers slow, withholding and forging relays. The mean age of their frames would have missed the last two.
The switch is a message on the open connection, which earlier releases and standard relays ignore.

**When to switch back.** At the first miss was the first design. A busy machine stalls a relay for 20 ms every few seconds, so both would have sent blocks most of the time, to save a fetch that costs 20 ms.
It now takes over 2% of the commits in two periods of 250 ms in a row. A relay that is faster but withholds more than that wins each comparison and loses it again, so comparisons that follow each other double, up to 32 s.

## Measurements

`peak-rate-small` (see [barrier-pacing.md](barrier-pacing.md)), frames of 2,890 bytes, one run each. The figures are all of the view's input, of which about 290 bytes per commit are the audit and the benchmark's probes.

| | MB/s | Bytes per commit | View, µs per commit |
|---|---|---|---|
| Both relays send blocks | 51.0 | 6,260 | 199 |
| One announces, in CBOR (153 bytes) | 27.1 | 3,330 | 188 |
| One announces, in 83 bytes; later, with other changes | 26.5 | 3,250 | 184 |

That is 360 bytes above the frame. Packed proofs, which would halve the frame, were not built.
