# Review of the changed tests of media

The tests that changed since 2ed7ce04 were checked by an independent model reviewer who wrote none of them. None was deleted.

| Test | Change | Verdict |
|---|---|---|
| `TestPlaylistIsTheOriginalWithoutFFmpeg` | It posts a minimal MP4 instead of text, which is now refused. | As strict: it still compares every byte. `TestOriginalThatIsNoMP4IsRefused` has the former input. |
| `TestOutputAndFailureOfFFmpegAreServed` | The same, for both inputs | As strict: the damaged input has a valid header, so its 422 still comes from the stub's failure. |
| `testdata/ffmpeg-stub` | Two further kinds of input wait for a file. | As strict: other inputs give the same results. |
| The tests that call `addBlockFile` | `addFile` takes the time of the last check, and gets the current time. | As strict: no assertion changed. |

The new tests wait for files or statuses, or use the fake clock of `synctest`. They need only `/bin/sh`, its usual utilities and the `ffmpeg` that `scripts/test` installs.
