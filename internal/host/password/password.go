// Package password hashes and verifies passwords with Argon2id. A Hasher is safe for concurrent
// use, and bounds the memory and CPU that hashing takes from other requests.
package password

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"net/http"
	"runtime"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/crypto/argon2"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// Length limits of a new password, in code points.
const (
	MinLength = 1
	MaxLength = 256
)

const (
	// A stored hash is formatVersion, the salt and the key. The version names the parameters.
	formatVersion = 1
	saltBytes     = 16
	keyBytes      = 32
	iterations    = 2
	memoryKiB     = 19 << 10
	// weakMemoryKiB is the minimum of Argon2.
	weakMemoryKiB = 8

	// maxPendingPerWorker bounds the queue at a few seconds of work.
	maxPendingPerWorker = 128
)

// Hasher computes hashes on at most half of the available cores.
type Hasher struct {
	workers      chan struct{}
	pendingCount atomic.Int64
	memoryKiB    uint32
}

// NewHasher returns a Hasher sized for this process. With isWeak, its hashes cost almost nothing, and match no other Hasher's.
func NewHasher(isWeak bool) *Hasher {
	hasher := &Hasher{workers: make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/2, 1), 16)), memoryKiB: memoryKiB}
	if isWeak {
		hasher.memoryKiB = weakMemoryKiB
	}
	return hasher
}

// Hash returns the stored form of a new password.
func (h *Hasher) Hash(ctx context.Context, password string) ([]byte, error) {
	if length := utf8.RuneCountInString(password); length < MinLength || length > MaxLength {
		return nil, xrpc.NewError(http.StatusBadRequest, "InvalidPassword",
			"password has %d characters; it must have from %d to %d", length, MinLength, MaxLength)
	}
	prefix := make([]byte, 1+saltBytes)
	prefix[0] = formatVersion
	rand.Read(prefix[1:])
	key, err := h.deriveKey(ctx, password, prefix[1:])
	return append(prefix, key...), err
}

// Verify reports whether password produced hash. No password matches an empty hash.
func (h *Hasher) Verify(ctx context.Context, hash []byte, password string) (bool, error) {
	if len(hash) != 1+saltBytes+keyBytes || utf8.RuneCountInString(password) > MaxLength {
		return false, nil
	}
	key, err := h.deriveKey(ctx, password, hash[1:1+saltBytes])
	return subtle.ConstantTimeCompare(key, hash[1+saltBytes:]) == 1, err
}

func (h *Hasher) deriveKey(ctx context.Context, password string, salt []byte) ([]byte, error) {
	defer h.pendingCount.Add(-1)
	if limit := int64(cap(h.workers) * maxPendingPerWorker); h.pendingCount.Add(1) > limit {
		return nil, xrpc.Unavailable("more than %d password checks are pending", limit)
	}
	select {
	case h.workers <- struct{}{}:
		defer func() { <-h.workers }()
		return argon2.IDKey([]byte(password), salt, iterations, h.memoryKiB, 1, keyBytes), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
