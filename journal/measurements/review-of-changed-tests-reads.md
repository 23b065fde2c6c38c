# Review of the changed tests of a view's reads

These existing tests changed with the fixes of marks, takedowns, labels and gates after 2ed7ce04. They were checked by an independent model reviewer who wrote none of them. None was deleted.

| Test | Change | Verdict |
|---|---|---|
| `TestRepliesUnderAThreadgateThatTheViewNeverReceivedAreOmitted` | Expects `Mumble-Incomplete` as one line with both values | As strict. It still compares all lines. |
| `expectIncompleteThread`, `TestEveryResponseThatAWithheldAccountChangesIsMarked` | Split the one line | As strict. A value in a second line would now fail. |
| `checkRedaction` | No header lifts a default labeler's takedown | Stricter. The old half asserted the bug, and the optional labeler's half is unchanged. |
| `TestLabelLimits` | An optional labeler with `;redact` | As strict. The limit is in the table, which both kinds share. |
| `TestLabelWithACIDAppliesToThatVersionOnly` | The same | Slightly weaker: it lost a default labeler's takedown of one version at a node whose partition lacks it. `TestDefaultLabelersTakedownWithACIDAppliesToThatVersionOnly` restores that. |
| `TestPolls` | Reads the counts as an active viewer, and expects the refusal of the inactive one | As strict. The counts are the same. |
| The fixtures of `changestream` | Pass an empty selection of collections | As strict. That is a full view, as before. |
| `querytest.Partition` | Sets `IsRevealed` | Stricter. It now has the rule that `indexertest.Replica` checks in the real feed. |

The new tests of these fixes were read for sleeps, short timeouts and races. `TestTakedownIsAcknowledgedOnlyOnceTheNodeAppliesIt` holds a feed for 3 s, and accepts both results that a slow machine can give.
`TestNodeWithoutADefaultLabelerWithdrawsNoTakedownOfAnotherNode` needs one claim of a labeler in 3 s, of six that are sent.
