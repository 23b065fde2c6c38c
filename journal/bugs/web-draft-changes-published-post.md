# A leftover draft overwrote or deleted a published post

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

A post whose response was lost kept its draft and its record key. Posting another text from that draft replaced the post, with its
likes and replies. Clearing and canceling it deleted the post.

## Cause

A repetition used `putRecord`, and a discarded draft deleted its key for two minutes. Both took for granted that the user had not
seen the post, which a reload or another tab makes false.

## Fix

A draft only creates. If its key is taken, it reads that record: the same content is a success, and another content gives the
draft a new key and asks the user to post again. Discarding deletes nothing. For an hour a repetition has the same `createdAt` and
request ID, so the host does not bring back a post that was deleted meanwhile.

## Attempts and wrong guesses

Checking for the post when the dialog opens would not close the gap, because the first request can arrive after the check.

## Cost

Correcting or withdrawing an unconfirmed post takes a visible deletion.

## Tests

In `test/browser`: "a draft that was published neither replaces nor deletes its post", "a repeated draft does not bring back a
post that was deleted meanwhile". The first replaces two assertions of the former behavior.
