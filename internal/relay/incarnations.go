package relay

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// A relay keeps each restored host's incarnation, so that the group which the restore has replaced finds it and stops.

// incarnationPrefix is followed by the host's URL. The value is a hostapi.Incarnation as JSON.
const incarnationPrefix = "i"

// loadIncarnation returns nil if the host has announced none.
func (s *session) loadIncarnation(hostURL string) (incarnation *hostapi.Incarnation, err error) {
	_, err = s.group.View([]byte(incarnationPrefix+hostURL), func(value []byte) error { return json.Unmarshal(value, &incarnation) })
	return incarnation, err
}

// fetchIncarnation asks the host itself, because only its URL shows which key is the host's. A pooled connection can
// still lead to the former group, so it serves only to reach another member.
func (s *session) fetchIncarnation(ctx context.Context, hostURL string) (hostapi.Incarnation, error) {
	ctx, cancel := context.WithTimeout(ctx, hostCheckTimeout)
	defer cancel()
	if unpooled, err := s.node.Network.NewUnpooledHTTP(hostURL); err == nil {
		attemptContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if incarnation, err := hostapi.NewClient(unpooled, hostURL).GetIncarnation(attemptContext); err == nil {
			return incarnation, nil
		}
	}
	incarnation, err := hostapi.NewClient(s.node.Network.HTTP(), hostURL).GetIncarnation(ctx)
	if err != nil {
		return incarnation, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "%s does not answer %s: %v", hostURL, hostapi.MethodGetIncarnation, err)
	}
	return incarnation, nil
}

// updateIncarnation stores the host's incarnation if announced, which anyone may have sent, is above the stored one.
func (s *session) updateIncarnation(ctx context.Context, hostURL string, announced ids.TID) error {
	if stored, err := s.loadIncarnation(hostURL); err != nil || announced == 0 || stored != nil && announced <= stored.Number {
		return err
	}
	fetched, err := s.fetchIncarnation(ctx, hostURL)
	if err != nil {
		return err
	}
	s.incarnationMutex.Lock()
	defer s.incarnationMutex.Unlock()
	if stored, err := s.loadIncarnation(hostURL); err != nil || stored != nil && stored.Key == fetched.Key && fetched.Number <= stored.Number {
		return err
	}
	value, err := json.Marshal(fetched)
	if err != nil {
		return err
	}
	return s.sink.writeRow(incarnationPrefix+hostURL, value)
}
