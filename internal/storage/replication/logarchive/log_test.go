package logarchive

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func TestRequestToASilentStoreReportsItsRetriesAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		location, store := archivetest.NewFaultyLocation()
		store.SetFault(objectstoretest.Fault{Delay: time.Hour})
		var retryCount int
		options := Options{RequestTimeout: 10 * time.Second, OnRetry: func(error) { retryCount++ }}
		start := time.Now()
		_, err := New(location.OpenService("host", "https://host.test", ""), options, time.Now).FetchManifest(t.Context())
		if elapsed := time.Since(start); !errors.Is(err, archive.ErrUnavailable) || retryCount != 2 || elapsed > 40*time.Second {
			t.Errorf("error = %v after %d retries and %v, expected %v after 2 retries and at most 40 s", err, retryCount, elapsed, archive.ErrUnavailable)
		}
	})
}
