# Two pins at once lost one

## Found by

An independent, model-run test of the clients.

## How it showed

With the host paused, two feeds were pinned and one stayed.

## Cause

Each update read the whole list, and wrote it back.

## Fix

Updates run one after another, across tabs too where the page is secure. Between devices, see `concurrent-preference-changes.md`.

## Cost

None.

## Tests

In `test/browser`: "two changes of the preferences that overlap are both kept".
