package resize

import (
	"testing"

	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueProgressiveJPEGWithRestartMarkersNeedsFFmpeg(t *testing.T) {
	_, err := Convert(readTestImage(t, "../../../testdata/progressive-with-restarts.jpg"), Limits{MaxSide: 100, MaxBytes: 10_000}, continueWork)
	knownissue.ExpectFailure(t, err)
}
