package hostclient

import (
	"errors"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

const maxRetryAfter = 5 * time.Minute

// MaxExtensionFailures is the number of failures in a row after which any refusal of an extension may come from a proxy that does not know it.
const MaxExtensionFailures = 2

// MaxHostRetryDelay bounds the backoff from a host that has answered before.
const MaxHostRetryDelay = 5 * time.Second

// GetRetryAfter returns the pause that a rate-limited response asks for, or 0.
func GetRetryAfter(err error) time.Duration {
	if response, ok := errors.AsType[*xrpc.Error](err); ok && response.Status == http.StatusTooManyRequests {
		return min(max(response.RetryAfter, time.Second), maxRetryAfter)
	}
	return 0
}

// MayBeUnsupported reports whether err, from an extension that has failed failureCount times before, calls for the
// standard methods. A host that is unreachable or overloaded would gain nothing from them.
func MayBeUnsupported(err error, failureCount int) bool {
	if err == nil || hostapi.IsUnsupported(err) {
		return err != nil
	}
	response, isResponse := errors.AsType[*xrpc.Error](err)
	isOverloaded := isResponse && (response.Status == http.StatusServiceUnavailable || response.Status == http.StatusTooManyRequests)
	return failureCount >= MaxExtensionFailures && !isOverloaded && !netclient.IsDialError(err)
}

// MayBeOutage reports whether a host that serves an extension can fail it with err, as it does during a restart.
func MayBeOutage(err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	return err != nil && (!isResponse || response.Status >= http.StatusInternalServerError && !hostapi.IsUnsupported(err))
}
