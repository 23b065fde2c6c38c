# A large entry deposes every leader

## Found by

An independent, model-run test of hosts.

## Symptom

A valid `applyWrites` of 4 MB became an entry of 46 MB. At 400 Mbit/s there was an election every 1.4 s. At 10 Mbit/s one record
of 980 kB had the same effect.

## Cause

Heartbeats share one stream with the entries, so none arrived during the transfer. The followers timed out, and the leader saw no
active majority.

## Fix

While a message of its leader is arriving, a follower steps an empty append into its own Raft node once per heartbeat interval.
That restarts its timeout, and its answer keeps the leader in office.

## Alternatives and mistakes

Reasoned only. A limit on the entry would refuse a write that is within the documented limits, and would not help on a slower
link. A substituted heartbeat would make a probing leader send the entry again for each answer.

## Cost

Other writes and read barriers still wait for the transfer. No change of protocol: a leader of an earlier release takes the answer
for a duplicate.

## Tests

`TestEntryThatOutlastsTheElectionTimeoutInTransitCommits`
