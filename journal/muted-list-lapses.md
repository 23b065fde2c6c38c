# A muted list lapsed while its owner was unknown

## Found by

An independent, model-run test of the clients.

## How it showed

While the owner of a muted list rotated its key, or was unconfirmed, the timeline showed the list's members.

## Cause

The [fix for blocked lists](unknown-accounts-counted-as-absent.md) missed mutes. A mute applied only if the list could be shown,
and the host recognized it by that list's view.

## Fix

Blocks and mutes share one check. A withheld owner's list mutes as last verified, with `viewer.muted` alone, which the host now reads.
With an unconfirmed owner the read gives 503, except `getListMutes`.

## Cost

A viewer who mutes a list of an unconfirmed account gets 503 for that time, or until the list is unmuted. A host of an earlier
release still shows the members while the owner is withheld.

## Tests

`TestListOfAnUnknownOwnerStillMutes`, `TestHostAppliesAListMuteWhoseListIsNotShown`.
