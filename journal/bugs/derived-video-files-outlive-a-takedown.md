# A video's stream was served for up to 60 s after its host's takedown

Found by an independent, model-run test of moderation.

## Symptom

`stream.mp4` gave 200 after 45 s, while `video.mp4` gave 404.

## Cause

A file that was made of the cached original counted as checked when it was finished, and a refusal removed only the requested file.

## Fix

A file inherits the check time of the original, or the start of its job, and is checked before its first use if that is too old. A refusal
removes every file of the blob.

## Cost

None.

## Tests

`TestFilesOfAVideoShareTheCheckOfTheirOriginal`
