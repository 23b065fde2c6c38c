# Changed tests of the testers' own fixes

Checked by an independent model reviewer who wrote none of them. It covers 0991d960, 7c7055b1, b673a76d, 67c2bcbc, fb5afc49, d427995a, f6c64893, 2265afde, 2beb05c0 and c9f02d57. None deletes a test.

| Test | Change | Verdict |
|---|---|---|
| `TestPatternMatchesAsAShellDoes` | One more invalid pattern | Stricter |
| `TestPlaylistOmitsTrimmedFrames` | Its set-up moved to `requireFFmpeg` | As strict |
| `internal/view/testdata/ffmpeg-stub` | A branch for inputs that start with `trimmed` | As strict: other inputs get the same output |
