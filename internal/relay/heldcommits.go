package relay

import (
	"context"
	"net/http"
	"strings"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// maxHeldPageBytes is the size of the frames at which a page of listHeldCommits ends.
	maxHeldPageBytes = 4 << 20
	// heldListingsPerSecond bounds the scans of the engine's entries, which precede the authentication.
	heldListingsPerSecond = 50
)

// handleListHeldCommits lets a restored host recover the commits that the relay holds until that host confirms something,
// such as a reactivation. Only the host may read them, since their account may be inactive.
func (s *session) handleListHeldCommits(w http.ResponseWriter, request *http.Request) error {
	hostURL, err := s.resolveHostname(request.URL.Query().Get("hostname"))
	if err != nil {
		return err
	}
	if !s.heldListings.Allow() {
		return xrpc.Unavailable("this relay lists held commits at most %d times per second", heldListingsPerSecond)
	}
	frames, cursor := s.engine.ListHeldFrames(hostURL, request.URL.Query().Get("cursor"), maxHeldPageBytes, true)
	if len(frames) > 0 { // No other host is contacted.
		if err := s.authenticateHost(request.Context(), request.Header, hostapi.MethodListHeldCommits, hostURL); err != nil {
			// An orphan can be of any age, so it must not stop a restore that the host's public URL does not lead to yet.
			if frames, cursor = s.engine.ListHeldFrames(hostURL, request.URL.Query().Get("cursor"), maxHeldPageBytes, false); len(frames) > 0 {
				return err
			}
		}
	}
	page := hostapi.HeldCommits{Cursor: cursor, Frames: []hostapi.Bytes{}}
	for _, frame := range frames {
		page.Frames = append(page.Frames, frame)
	}
	return xrpc.WriteJSON(w, page)
}

// authenticateHost requires a bearer token of hostapi.NewHostToken, by the key that the host's URL presents.
func (s *session) authenticateHost(ctx context.Context, header http.Header, nsid, hostURL string) error {
	token, hasToken := strings.CutPrefix(header.Get("Authorization"), "Bearer ")
	if !hasToken {
		return xrpc.NewError(http.StatusUnauthorized, "AuthMissing", "only the host itself may call %s", nsid)
	}
	incarnation, err := s.fetchIncarnation(ctx, hostURL)
	if err != nil {
		return err
	}
	if err := hostapi.CheckHostToken(token, nsid, hostURL, s.node.Now(), incarnation.Key); err != nil {
		return xrpc.NewError(http.StatusUnauthorized, "InvalidToken", "the token is not one of %s: %v", hostURL, err)
	}
	return nil
}
