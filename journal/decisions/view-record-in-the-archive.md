# A partition keeps its position and its policies in the archive

**Problem.** Nothing outside a view's machine knew its state. An empty disk lost the operator's takedowns and bans. A reboot looked like an old disk,
so the accounts of a host that was down gave 503 without end. And the disk of a former machine passed its witness, although the view had run elsewhere since.

## Position

The leader writes the feed's ID and offset to the record every second while they change, and every member does at shutdown unless the record is ahead.
At a start the record overrides the witness in both directions. The feed's ancestors already say whether a disk contains a position, so no new history is kept.

| Option | Why not |
|---|---|
| Hold each change until its position is recorded | It closes the last second, but adds up to a second to freshness, and stops the view with the archive. |
| Compare with the record before every write | Two views that share a URL behind a load balancer would each take itself for old, every second. Only the first read after a start decides. |
| Start without the archive after a reboot | The disk may lack a takedown. Only a disk that its witness proves starts without it, after 2 s, and checks later. |

The record is replaced only after the catch-up has stored which accounts are unconfirmed. So a crash before that finds the disk old again, and one after it keeps the set.

**Limit.** A copy of the disk from after the last successful write counts as current.

## Policies

| Option | Result |
|---|---|
| The archive wins | A takedown from during an outage, which must apply at once, is undone by the next start if its subject had been reinstated before. So is a reversal on a successor that returns to a URL which it had earlier. |
| A current disk wins | One wrong judgment of "current" deletes archived takedowns for good. |
| The higher version wins (chosen) | A merge is safe at any time, so the start, the retry after an outage and the registration of existing policies are one function. |

A version is a time, above the previous one. It is stored after its value, so a different value under an equal version is the later one. That covers a
crash between the two, and a leader of the last release, which stores no versions. The archive keeps the higher value, so a former leader's delayed write undoes nothing.

A partition's URL is its first member's, so a rebuild on other machines changes it. The first design then started without any takedown.

| Name of the set | Result |
|---|---|
| The partition's URL and slots only | A rebuild at another URL, or with other slots, shows what was taken down. |
| The view's secret only | Two views with one secret reverse each other's takedowns at every restart, and a lost secret loses them all. |
| A flag that names the view | The default is still wrong. |
| Both (chosen) | Each decision goes to both sets. Only a disk that is empty or not known to be current reads the view's set, so running views never affect each other. |

It costs one more read and write of an object for each decision, and up to 256 reads at the start of a session. A rebuild with both a new URL and a new secret is a new view.

A restored takedown can precede its account. It then leaves a key that the account's first update reads. A partition that never had one reads nothing.

**Found on the way.** `ban-host` first reads the policy with an empty update. That counted as a change, so during an outage it failed before the ban was sent.

**Tests.** `TestRebootKeepsServingTheAccountsOfAHostThatIsDown`, `TestDiskOfAFormerMachineIsNotTrusted`, `TestUnprovenDiskWaitsForTheArchive`,
`TestPoliciesSurviveEmptyAndOldDisks`, `TestPolicyAppliesAtOnceAndIsAcknowledgedOnceArchived`, `TestExistingPoliciesRegisterThemselves`, `TestSuccessorsArchiveTheirPolicies`,
`TestPoliciesSurviveARebuildAtOtherURLsAndSlots`, `TestPartitionWithAnotherSecretKeepsOnlyThePoliciesOfItsURL`.
