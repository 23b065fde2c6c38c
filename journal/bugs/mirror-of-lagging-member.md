# A mirror answered a valid cursor with FutureCursor

Found by an independent, model-run check of recorded requests under faults.

## Symptom

It happened while the mirror read a member of the relay that was half a second behind.

## Cause

The mirror asked for the relay's position without a cursor, for which a member skips its read barrier.

## Fix

It asks with the highest cursor. The periodic probe of the lag still sends none, so an idle group stays idle.

## Tests

`TestMirrorAsksALaggingMemberToCatchUp`.
