package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
)

// ErrOutcomeUnknown means that the host may have saved a write whose response never arrived. Repeating the call
// within an hour, on the same Client or one resumed from its Session, saves it once.
var ErrOutcomeUnknown = errors.New("the host did not confirm the write, which may have been saved; repeating it will not save it twice")

const (
	methodCreateRecord = "com.atproto.repo.createRecord"
	methodPutRecord    = "com.atproto.repo.putRecord"
	methodDeleteRecord = "com.atproto.repo.deleteRecord"

	// The delays double, and add up to about 3 s, in which a replicated host elects a leader.
	firstRetryDelay = 100 * time.Millisecond
	maxRetryCount   = 5
)

var recordWriteMethods = []string{methodCreateRecord, methodPutRecord, methodDeleteRecord, "com.atproto.repo.applyWrites"}

// write repeats a call whose outcome is unknown. input names its record key, so the write happens once. A Mumble host
// recognizes a repetition by requestID even after the record has changed again.
func (c *Client) write(ctx context.Context, nsid, requestID string, input map[string]any) (WriteResult, error) {
	input["repo"] = c.Session().DID
	mayBeSaved := false
	for retryCount := 0; ; retryCount++ {
		result, err := c.sendWrite(ctx, nsid, requestID, input)
		if err == nil {
			return result, nil
		}
		isTransient, mayHaveArrived := classifyFailure(err)
		if mayBeSaved = mayBeSaved || mayHaveArrived; mayBeSaved {
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
			if nsid == methodCreateRecord {
				nsid = methodPutRecord // A standard host refuses to create the same record again.
			}
		}
		if !isTransient || retryCount == maxRetryCount {
			return WriteResult{}, err
		}
		select {
		case <-time.After(firstRetryDelay << retryCount):
		case <-ctx.Done():
			return WriteResult{}, err
		}
	}
}

// mustKeepKey reports whether the next call with the same input must reuse the key of a write that has failed with err.
// A host that has lost its request IDs refuses that key, and does so only if the write is not in effect.
func mustKeepKey(err error, isRepeated bool) bool {
	return (isRepeated || errors.Is(err, ErrOutcomeUnknown)) && !HasErrorName(err, hostapi.ErrorRequestHistoryLost)
}

// writeAtKey puts or deletes a record. It reuses the request ID of an unconfirmed call with the same input, so that
// a delayed request of that call has no effect afterwards.
func (c *Client) writeAtKey(ctx context.Context, nsid string, input map[string]any) (WriteResult, error) {
	encoded, err := json.Marshal([]any{nsid, input})
	if err != nil {
		return WriteResult{}, fmt.Errorf("encode the input of %s: %w", nsid, err)
	}
	for {
		requestID, isRepeated, err := c.reserveKey(fmt.Sprintf("%.12x:", sha256.Sum256(encoded)))
		var result WriteResult
		if err == nil {
			result, err = c.write(ctx, nsid, requestID.String(), input)
		}
		if err == nil || !mustKeepKey(err, isRepeated) {
			err = errors.Join(err, c.forgetKey(requestID.String()))
		}
		c.keysInFlight.Delete(requestID)
		if err != nil || !isRepeated || result.Commit.Rev != "" {
			return result, err
		}
		// The host had executed the earlier call, and the record may have changed since.
	}
}

func (c *Client) sendWrite(ctx context.Context, nsid, requestID string, input map[string]any) (result WriteResult, err error) {
	body, err := json.Marshal(input)
	if err != nil {
		return result, localError{fmt.Errorf("encode the input of %s: %w", nsid, err)}
	}
	header := http.Header{hostapi.RequestIDHeader: {requestID}}
	err = c.call(ctx, Request{NSID: nsid, Header: header, IsProcedure: true, ContentType: "application/json", encodedJSON: body}, &result)
	return result, err
}

// requireWrite makes later reads include the write that a host answered with response.
func (c *Client) requireWrite(ctx context.Context, response json.RawMessage) error {
	var result WriteResult
	if err := json.Unmarshal(response, &result); err != nil {
		return err
	}
	if result.Commit.Rev == "" { // The write was in effect already, through an unknown commit.
		return c.requireHostHead(ctx)
	}
	c.requireRevision(result.Commit.Rev)
	return nil
}

func classifyFailure(err error) (isTransient, mayHaveArrived bool) {
	if failure, ok := errors.AsType[*Error](err); ok {
		isTransient = failure.Status >= http.StatusInternalServerError
		return isTransient, isTransient
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return true, false
	}
	_, isLocal := errors.AsType[localError](err)
	return !isLocal, !isLocal
}

// localError is a failure that happened before the call was sent.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }
