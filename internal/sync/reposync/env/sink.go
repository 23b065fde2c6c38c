package env

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
)

// SinkError marks a failure of the sink, which stops the engine, among those of a host.
type SinkError struct{ Err error }

func (s SinkError) Error() string { return s.Err.Error() }

func (s SinkError) Unwrap() error { return s.Err }

// IsSinkError reports whether err wraps a SinkError.
func IsSinkError(err error) bool {
	_, found := errors.AsType[SinkError](err)
	return found
}

// LoadHead reads the head of did from the sink.
func (e *Env) LoadHead(did ids.DID) (repostate.Head, error) {
	head, err := e.Sink.LoadHead(did)
	if err != nil {
		return repostate.Head{}, fmt.Errorf("load the head of did=%s: %w", did, err)
	}
	return head, nil
}

// LoadValue returns the value of one resume state key, or "".
func (e *Env) LoadValue(key string) (string, error) {
	entries, err := e.Sink.ScanResumeState(key, key+"\x00", 1)
	if err != nil {
		return "", fmt.Errorf("load checkpoint key %q: %w", key, err)
	}
	if len(entries) == 0 {
		return "", nil
	}
	return string(entries[0].Value), nil
}

// ScanResumeState visits the entries under prefix, with the rest of their keys.
func (e *Env) ScanResumeState(prefix string, visit func(name string, value []byte) error) error {
	entries, err := e.Sink.ScanResumeState(prefix, ComputePrefixEnd(prefix), math.MaxInt)
	if err != nil {
		return fmt.Errorf("load checkpoint prefix %q: %w", prefix, err)
	}
	for _, entry := range entries {
		if err := visit(entry.Key[len(prefix):], entry.Value); err != nil {
			return fmt.Errorf("checkpoint key %q: %w", entry.Key, err)
		}
	}
	return nil
}

// LoadSeq returns the sequence number stored under key, or nil.
func (e *Env) LoadSeq(key string) (*int64, error) {
	value, err := e.LoadValue(key)
	if err != nil || value == "" {
		return nil, err
	}
	seq, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("checkpoint key %q: %w", key, err)
	}
	return &seq, nil
}

// ComputePrefixEnd returns the first key after all that start with prefix.
func ComputePrefixEnd(prefix string) string { return prefix[:len(prefix)-1] + "0" }
