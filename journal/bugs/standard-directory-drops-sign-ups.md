# A relay with `--standard-directory` omitted the events of sign-ups

Found by an independent, model-run test of the core.

## Symptom

Without any fault, about a third of new accounts had no `#identity`, `#account` or first commit.

## Cause

The events of an unknown DID were discarded after 1 s, but the polls are 2 s apart. A signed log, or an interrupted stream, has only the polls.

## Fix

They wait until the DID is known, or until a poll that started 1 s after their arrival has completed. No timer ends the wait.

## Cost

An event of a DID that does not exist delays its batch for 1 to 3 s at the default rate limit, instead of 1 s, and throughout an outage of the directory.
A directory that takes over 1 s to export a sign-up can still have this effect.

## Tests

`TestStandardModeHoldsTheInputOfAnUnknownDIDUntilALaterPoll`
