# Leaders spread over the machines

## Problem

In [both runs of `overload.yaml`](../measurements/where-the-time-goes.md), the hosts refused 5 to 6% of 50,000 single deletes a second. In each site, one of three machines was 88 to 92% busy, and the two
others under 50%. The busy one led every host of the site, although the topology gives each machine a different letter of each group.

I first blamed the order in which the machines start. The cause was in the code: the member with the lowest URL founded a group, and so won its first election. The followers of a failed leader also campaigned
in the order of their URLs. A URL starts with the machine's name, so every group chose the same machine.

## Options

| Option | For | Against |
|---|---|---|
| The first member of `--member` founds the group | The operator decides | Members that list each other in different orders would found two groups |
| A leader hands over to a preferred member | It also repairs the spread after restarts | A change of leader without a fault, each with failed requests, and a new timer |
| Balance by measured load | It accounts for large hosts | It needs a component that knows all groups of a machine |
| **Order the members by their Raft ID, which is a hash of the URL** | One comparison, and no new state or message | It is even only on average |

Only the last was built. Releases that differ in this order can run in one group, because pre-vote makes a disagreement harmless. They cannot *found* one together.

## Result

`overload.yaml`, one run each, on different machines. Other changes of the write path lie between the first two rows and the last.

| | Single deletes refused | Leaders on a site's three machines |
|---|---|---|
| By URL | 4.7% | |
| By URL, with active readers | 6.1% | 3, 0, 0; 4, 0, 0; 4, 0, 0 |
| By ID | 0.06% | 0, 3, 0; 3, 1, 0; 0, 4, 0 |

**This run does not show a gain from the change.** By bad luck, the hashes of these eleven groups chose nearly the same machines again; I recomputed them to exclude a bias. The fewer refusals have another cause,
such as faster machines. The order is even only for many groups: of 300 on three machines, none leads more than 40% (`TestGroupsOnTheSameMachinesPreferDifferentLeaders`).
