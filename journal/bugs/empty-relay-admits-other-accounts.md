# An empty relay admitted other accounts under a limit

Found by an independent, model-run check of recorded requests under faults.

## Symptom

A host was above its account limit, and the relay lost its disk. It then admitted an excluded account, and answered `RepoNotFound` for the established one.

## Cause

The first accounts to appear fill the limit, and only the disk knew which those had been.

## Fix

The archive has an 8-byte hash of each admitted account, for each host that is above its limit. After a loss, those accounts keep their share until the host has been listed, and are always admitted.

Admitting by age needs no state, but an old account that moves to the host would then displace an established one.

## Cost

One object of 800 kB for a host at the default limit. The heads are scanned twice after such a host's count changes, and hourly, for at most 2% of the time.
An account that was admitted since the last scan competes as before. So do all without an archive, if the host had none refused before the loss, or if a group's leader changes before the first listing.

## Tests

`TestEmptyRelayAdmitsTheSameAccountsUnderALimit`
