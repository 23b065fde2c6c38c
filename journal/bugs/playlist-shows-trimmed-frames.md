# A playlist showed the frames that its author had trimmed

Found by an independent, model-run review against ffmpeg's behavior.

## Symptom

A clip that was cut without transcoding started at the previous keyframe in HLS.

## Cause

An edit list hides those frames in the MP4, and the HLS muxer drops the list.

## Fix

A first pass lists the packets without decoding them. If any is marked as discarded, the video is transcoded. Dropping the packets does not work, because later frames refer to them.

## Cost

One more pass over each video. A trimmed one has at most 1,280 pixels on a side, and must be transcoded within ffmpeg's minute.

## Tests

`TestPlaylistOmitsTrimmedFrames`.
