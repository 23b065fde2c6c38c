# A follower sent the client's address to another service

Found by an independent, model-run test of moderation.

## Symptom

A foreign AppView received `Mumble-Client-Address` and `Mumble-Confirmed-Seq`.

## Cause

The proxy passed on every `Mumble-` header but three. In the other direction, a service could send `Mumble-Not-Leader`, and so make a follower repeat the request.

## Fix

Requests have a list of the headers that are passed on. Responses lose the headers of a group.

## Tests

`TestForeignServiceGetsNoHeaderOfTheGroup`.
