# A muted list lapsed while its owner was unknown

## Found by

An independent, model-run test of the clients.

## How it showed

While the owner of a muted list rotated its key, or was unconfirmed, the timeline showed the list's members.

## Cause

The [fix for blocked lists](unknown-accounts-counted-as-absent.md) missed mutes. A mute applied only if the list could be shown,
and the host recognized it by that list's view.

## Fix

A withheld owner's list mutes as last verified, with `viewer.muted` alone, which the host now reads.
An unconfirmed owner's list applies as it is stored, and the response has `Mumble-Incomplete: records`.

The first attempt gave 503 for an unconfirmed owner, as blocks do. An independent, model-run test of it rebooted a view while the owner's
host was down: the viewer could read nothing, and `getListMutes` omitted the list without a sign, so no app could unmute it. That method
and `getListBlocks` now report the omission.

## Cost

Members that the view has not stored are not muted while the owner is unconfirmed. A host of an earlier
release still shows the members while the owner is withheld.

## Tests

`TestListOfAnUnknownOwnerStillMutes`, `TestStoredListOfAnUnconfirmedOwnerMutesWithoutFailingReads`,
`TestHostAppliesAListMuteWhoseListIsNotShown`.
