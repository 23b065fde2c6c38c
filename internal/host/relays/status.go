package relays

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"sync"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
)

// Status is a relay's answer to getHostStatus about this host, or the Error in its place.
type Status struct {
	URL          string `json:"url"`
	Status       string `json:"status,omitempty"`
	Reason       string `json:"reason,omitempty"`
	Seq          int64  `json:"seq"`
	AccountCount int64  `json:"accountCount,omitempty"`
	// PendingBytes is the size of the events that a Mumble relay has received and not stored yet.
	PendingBytes int64 `json:"pendingBytes,omitempty"`
	// PendingSeq is the last seq of the oldest batch of those that it has not verified.
	PendingSeq int64 `json:"pendingSeq,omitempty"`
	// ExchangeCount is the number of subscriptions and requests to this host that a Mumble relay's process has begun.
	ExchangeCount int64 `json:"exchangeCount,omitempty"`
	// SubscribedSeq is the highest cursor that it has subscribed with.
	SubscribedSeq int64 `json:"subscribedSeq,omitempty"`
	// InitialSeq is the highest seq that it had received before its process started, or nil if that is unknown.
	InitialSeq *int64 `json:"initialSeq,omitempty"`
	// PendingRev is the highest revision that it has fetched and not verified yet.
	PendingRev ids.TID `json:"pendingRev,omitzero"`
	// Incarnation is the highest that the host has announced to a Mumble relay. It is not verified.
	Incarnation hostapi.Incarnation `json:"incarnation,omitzero"`
	Error       string              `json:"error,omitempty"`
}

// StatusUnknown is the Status of a relay that does not crawl the host.
const StatusUnknown = "unknown"

// GetReceivedSeq returns the highest seq that the relay is known to have received. FutureCursor lowers Seq.
func (s Status) GetReceivedSeq() int64 {
	if s.InitialSeq != nil {
		return max(s.Seq, s.SubscribedSeq, *s.InitialSeq)
	}
	return max(s.Seq, s.SubscribedSeq)
}

// FetchStatuses asks every relay at once about the host at node. drainCounts is nil, or has an element for each relay,
// which starts as 0. A Mumble relay then first finishes the exchanges that may be with a former process of the host: those
// that it had begun at the first call. Waiting for later ones, which this process holds, need never end.
func FetchStatuses(ctx context.Context, node *daemon.Node, relayURLs []string, drainCounts []int64) []Status {
	statuses := make([]Status, len(relayURLs))
	results := callRelays(ctx, node, relayURLs, func(ctx context.Context, index int, relay xrpc.Client) (err error) {
		statuses[index], err = fetchStatus(ctx, relay, node.PublicURL, 0)
		exchangeCount := statuses[index].ExchangeCount
		if err != nil || drainCounts == nil || exchangeCount == 0 {
			return err
		}
		if drainCounts[index] == 0 || exchangeCount < drainCounts[index] { // A relay that has restarted counts from 1 again.
			drainCounts[index] = exchangeCount
		}
		statuses[index], err = fetchStatus(ctx, relay, node.PublicURL, drainCounts[index])
		return err
	})
	for index, err := range results {
		statuses[index].URL, statuses[index].Error = relayURLs[index], ""
		if err != nil {
			statuses[index].Error = err.Error()
		}
	}
	return statuses
}

func fetchStatus(ctx context.Context, relay xrpc.Client, hostURL string, drainCount int64) (Status, error) {
	var output struct {
		Hostname string `json:"hostname"`
		Status
	}
	params := url.Values{"hostname": {netclient.Hostname(hostURL)}}
	if drainCount != 0 {
		params.Set("drain", strconv.FormatInt(drainCount, 10))
	}
	err := relay.Query(ctx, "com.atproto.sync.getHostStatus", params, &output)
	if err == nil && output.Hostname == "" && output.Status.Status == "" && output.Seq == 0 {
		return Status{}, errors.New("the response of getHostStatus describes no host")
	}
	if xrpc.HasErrorName(err, "HostNotFound") {
		return Status{Status: StatusUnknown}, nil
	}
	return output.Status, err
}

// callRelays calls every relay at once, and returns each one's error.
func callRelays(ctx context.Context, node *daemon.Node, relayURLs []string, call func(ctx context.Context, index int, relay xrpc.Client) error) []error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := make([]error, len(relayURLs))
	var calls sync.WaitGroup
	for index, relayURL := range relayURLs {
		calls.Go(func() {
			if err := call(ctx, index, xrpc.Client{HTTP: node.Network.HTTP(), BaseURL: relayURL}); err != nil {
				results[index] = fmt.Errorf("relay %s: %w", relayURL, err)
			}
		})
	}
	calls.Wait()
	return results
}
