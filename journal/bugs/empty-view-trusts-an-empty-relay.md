# A view that started empty with its relay denied the accounts of a host that was down

Found by a model-run reading of the code.

## Symptom

Without an archive, the view answered "not found" for them after 30 s, instead of 503.

## Cause

It took a host that its relay does not list for one that never had accounts. An empty relay lists no host that is down.

## Fix

`listHosts` states the age of the relay's state. Without an archive, a view believes an omission only if that is at least 24 hours, after which it would give up any host. A standard relay states no age, and is believed as before.

## Cost

In a network without an archive that is under a day old, an identity that named a dead host at a view's start gives 503 for 24 hours, instead of 30 s. No other read is marked.

## Test

`TestDeadHostStaysUnconfirmedInASinkThatStartsEmptyWithItsRelay`.
