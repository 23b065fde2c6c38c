// Package signingtest measures V, the unit in which benchmarks report CPU time. It is safe for concurrent use.
package signingtest

import (
	"crypto/sha256"
	"errors"
	"runtime"

	"golang.org/x/sys/unix"

	"mumble.social/mumble/internal/atproto/signing"
)

// MeasureVerification returns the CPU microseconds of one K-256 verification by the library, with warm caches.
func MeasureVerification() (float64, error) {
	const verificationCount = 300
	key, digest := signing.GenerateK256(), sha256.Sum256(nil)
	signature, err := key.Sign(digest)
	public := key.Public()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	for range verificationCount {
		err = errors.Join(err, public.Verify(digest, signature))
	}
	err = errors.Join(err, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	return float64(end.Nano()-start.Nano()) / 1000 / verificationCount, err
}
