# A recovery superseded the seal of a relay that returned later

**Found by** an independent, model-run test of the fix for [outdated handles](restore-keeps-outdated-handle.md).

**Symptom.** A host was restored with `--recovery-timeout` while its relay was down. For each account with a new handle, a replaced password
worked again, a takedown was undone and a deletion too, even after the relay's return.

**Cause.** The adoption of a published handle issued a seal of the backup's state, which was later than the relay's.

**Fix.** It issues none. Another restore adopts the handle again.

**Mistake.** That left two bugs. The fence of an account whose key the host lacked still issued a seal, with the symptom above. And a late
seal from before the change of a handle undid the adoption.

**Second fix.** Until every relay is compared, each change that follows from an identity defers its seal: a fence, the completion of a
rotation or of a change of handle, and the release of a reassigned handle. No former copy is erased either. A late seal that differs in its
fence, keys or handle is compared with the identity before it applies, and keeps a fence or a handle that the identity confirms. The host then
reconciles those accounts as in a recovery, and issues the deferred seals.

**Rejected.** Only omitting the fence's seal: a late seal from before a move would lift the fence, and the host would acknowledge writes of an
account that has left. Only reconciling afterwards has the same effect for a moment, or for as long as the directory is down.

**Cost.** Up to three resolutions for each such account. If there is one, all seals of that relay wait for the directory. A fenced `did:web` whose
document is unreachable then stays fenced until `activateAccount`.

**Left.** A change by the owner or an administrator still superseded that seal, until [a later fix](account-change-supersedes-late-seal.md).

**Tests.** `TestAdoptedHandleDoesNotSupersedeTheSealOfALateRelay`, `TestFenceDoesNotSupersedeTheSealOfALateRelay`,
`TestSealOfALateRelayKeepsAnAdoptedHandle`, `TestHandleIsAdoptedAfterALateSealLiftsTheFence`, `TestSealOfALateRelayDoesNotLiftTheFenceOfALaterKey`.
