# A partition never reached the end of a relay's replay

**Found by** an independent, model-run test of the latest fixes.

**Symptom.** Four partitions and a host lost power together, and both relays were healthy. Three partitions still answered 503 for that host's accounts after 30 s. 2ed7ce04 served them at once.

**Cause.** A replay [now ends](replay-confirms-unsettled-accounts.md) only at the sequence number that the relay has named. A relay sends a partition only the events of its slots, so that took a new event in those slots, from every relay.

**Fix.** If the last event of a backlog is in other slots, the relay sends `#progress`, as it does for a filter of collections. Only subscribers with announcements or such a filter get it, and 2ed7ce04 understands it.

**Cost.** One frame for each subscription. With a relay of an earlier release, a partition still waits for the next event in its slots.

**Test.** `TestBacklogThatEndsInOtherSlotsEndsWithProgress`.
