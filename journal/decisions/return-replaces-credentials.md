# A return is authorized like a first arrival

**Problem.** An account moved from A to B, changed its password, and moved back. A knew only the replaced password, so the move needed it, and it then
signed in to the active account. The replaced email address could reset it, too. The manual said "change it if it has leaked".

**Options.**

| Option | Result |
|---|---|
| The command changes the password after the return | It still needs the replaced one, which the owner may have forgotten. Other tools stay exposed. |
| Erase the copy at the departure | The new host could not fetch the last commits, and a recovery within 72 hours would have no data. |
| Keep both passwords until the activation | Two sets of credentials and sessions in one account, with a rule for which wins after a recovery operation. |
| `createAccount` accepts a departed copy, with the service token of a first arrival | Chosen. The standard sequence needs no change. |

The copy becomes an incoming one: new password, address, sessions and handle; no app passwords; the key that it had prepared for a return. Its repository,
blobs, preferences and takedowns stay, so the command can still detect that they are newer than what it brings.

**A wrong guess.** The first design accepted every departed copy. But while the former host is still a rotation key, its password controls the identity, and is the
owner's only remedy after a move to a wrong host. That host could have replaced it. Such a copy still gets `AccountExists`. So does a `did:web`, because a cached
document would let a former host take over the live account.

**Cost.** A session at the current host can replace the old copy's credentials, and so delete that copy, just as it can create one at any other host.

**Tests.** `TestReturnReplacesThePasswordOfTheEarlierStay`, `TestStandardSequenceReturnsWithNewCredentials`, `TestFormerCopyKeepsItsPasswordWhileItsHostIsARotationKey`.
