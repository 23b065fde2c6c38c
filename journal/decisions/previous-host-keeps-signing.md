# Activation while the previous host keeps signing

**Problem.** An owner publishes a move with a standard tool, and the previous host ignores it. `activateAccount` refused every further commit of that host with
`RepoBehind`, and each new export was behind again. Only `trustPreviousHost` or `skipPreviousHost`, which standard tools do not send, ended that.

A commit from before the move must not be dropped silently, and one from after it must not be adopted. The previous host chooses the dates of both.

| Option | Result |
|---|---|
| Trust its dates by default | It can backdate a commit into the account. |
| Refuse once, and finish on the next call | A tool that retries by itself drops an earlier commit silently. |
| Drop whatever is dated after the move, always | An honest host that was cut off from the directory has acknowledged those commits, and its export can still save them. |
| Ask a relay for its head, and take that of the previous host if both agree | It fails as soon as that host has signed one later commit. |
| Take the commits from a relay | Chosen for adoption. A relay accepts a commit only after an identity barrier, so it and the previous host would have to collude. |

Dates are still good enough for giving a commit up, because a host that lies about one could as well withhold it. The activation goes on without the remaining commits if the
previous host still reports the account as active, and one of these holds:

- the first of them, or the imported head, is dated after the move;
- its export differs from the import only by new records whose keys are dated after the move. A standard host offers no other history;
- the import has reached the revision that this host first reported after the move. That bounds the refusals at one import, also for a `did:web` and for a host that backdates.

**Left.** Without a relay that has it, an earlier commit needs a new export, which then has the later ones too; that is the owner's choice. A previous host that is silent, or
reports a revision that it never serves, still needs `skipPreviousHost`.

**Tests.** `TestActivationFinishesWhileThePreviousHostKeepsSigning`, `TestActivationAdoptsTheCommitsThatARelayAcceptedBeforeTheMove`, `TestUnprovenEarlierCommitIsRefusedUntilAnImportHasIt`.
