# A few hundred broken accounts hid their whole host after a reboot

## Who found it

The journal already had it, and an independent, model-run test reproduced it.

## How it showed

257 accounts published keys that their host does not have. After the view's reboot, every account of that host gave 503 without end.

## Cause

The set of unconfirmed accounts named at most 256 of a host, and with more failed repairs the host was never confirmed. By reading, 4,096 failing repairs also stopped the loading of repair markers, which confirmation waits for.

## Fix

Each stored account whose repair has failed is named by itself. Failing repairs no longer count against the threshold at which markers are loaded.

## Cost

The set takes 8 bytes per such account. A host with 32,768 failing accounts, the number of its repairs in memory, still stays unconfirmed.

## Test

`TestManyUnverifiableAccountsDoNotHideTheirHost` in `internal/sync/reposync`.
