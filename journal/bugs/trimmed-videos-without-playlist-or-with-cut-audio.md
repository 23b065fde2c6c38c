# A long trimmed video got no playlist, and trimmed audio was played

Found by an independent, model-run test of the fix for trimmed frames. The first bug came from that fix, and no release had it.

## Symptom

- A 1080p60 video of 3 minutes with hidden frames got 503 after 61 s. Each further request started the work again.
- A video that was cut at a keyframe played up to a second of the audio before the cut.

## Cause

One thread transcodes 1080p60 in about real time (2.8 s for 3 s), but had the minute that is meant for a copy, and one of the two slots for all videos.
Only the video's packets were checked for the mark of an edit list, and ffmpeg keeps a second of hidden audio to prime its decoder.

## Fix

Transcodings have one slot of their own and 30 minutes, and at most 4 Mbit/s, so that their output stays below the size limit.
The first pass counts the hidden packets of both streams. Above 5 audio packets, which is more than an encoder's delay, the audio alone is transcoded.

## Cost

A third ffmpeg process. The first request for a trimmed video still waits for about its duration, and for earlier trimmed ones. Up to 0.1 s of trimmed audio can remain.

## Tests

`TestTranscodingsDelayNoOtherVideo`, `TestPlaylistOmitsTrimmedAudio`.
