# A sign-in through a follower failed when the leader changed

Found by an independent, model-run review of changed tests.

## Symptom

A test of a replicated host failed once with 502 `OutcomeUnknown`, and was given a longer election timeout.

## Cause

A follower never repeats a procedure whose outcome is unknown, although a second session harms nothing. Why that test had an election is still unproven.

## Fix

The follower repeats `createSession`. The tests have the default timeout again, and print the members' terms if they fail.

## Tests

`TestSignInIsRepeatedIfItsResponseFromTheLeaderIsLost`.
