package recovery

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

// Each restore raises the host's incarnation, and announces it at the relays and in the directory. A group that finds one
// above its own has been replaced, and stops, even if it cannot reach the archive. Only the host's key can sign one.

const (
	incarnationCheckInterval = time.Second
	directoryTimeout         = 2 * time.Second
)

// getIncarnation needs no current state, so that a relay can authenticate a recovering host.
func (s *Service) getIncarnation(w http.ResponseWriter, _ *http.Request) error {
	if !s.Store.HasSecrets() {
		return xrpc.Unavailable("this member has no state yet")
	}
	incarnation, err := s.signIncarnation()
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, incarnation)
}

func (s *Service) signIncarnation() (hostapi.Incarnation, error) {
	number, err := s.Store.ReadIncarnation()
	if err != nil {
		return hostapi.Incarnation{}, err
	}
	return hostapi.SignIncarnation(s.PublicURL, number, s.Store.GetSecrets().RotationKey)
}

// verifyIncarnation returns 0 unless this host has signed announced.
func (s *Service) verifyIncarnation(announced hostapi.Incarnation) ids.TID {
	if announced.Number == 0 || !announced.IsSignedBy(s.Store.GetSecrets().PublicRotationKey, s.PublicURL) {
		return 0
	}
	return announced.Number
}

func (s *Service) newDirectoryClient() xrpc.Client {
	return xrpc.Client{HTTP: s.Directory.HTTP, BaseURL: s.Directory.BaseURL}
}

// fetchDirectoryIncarnation returns the verified number, or 0 if the directory has none. It fails for a standard directory.
func (s *Service) fetchDirectoryIncarnation(ctx context.Context) (ids.TID, error) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	var announced hostapi.Incarnation
	params := url.Values{"host": {s.PublicURL}, "key": {s.Store.GetSecrets().PublicRotationKey.DIDKey()}}
	if err := s.newDirectoryClient().Query(ctx, hostapi.MethodGetIncarnation, params, &announced); err != nil && !xrpc.HasErrorName(err, "HostNotFound") {
		return 0, err
	}
	return s.verifyIncarnation(announced), nil
}

// announceIncarnation ignores a failure of the directory, which the next checkIncarnation notices.
func (s *Service) announceIncarnation(ctx context.Context, statuses []relays.Status) error {
	incarnation, err := s.signIncarnation()
	if err != nil {
		return err
	}
	if mayAnnounce, err := s.checkMayAnnounce(ctx, incarnation.Number, statuses); !mayAnnounce || err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	_ = s.newDirectoryClient().Procedure(ctx, hostapi.MethodPutIncarnation, hostapi.HostIncarnation{HostURL: s.PublicURL, Incarnation: incarnation}, nil)
	return nil
}

// raiseIncarnation stores and returns one above the state's and every announced one, whatever this machine's clock says.
// raised is the result of this recovery's previous call, or 0.
func (s *Service) raiseIncarnation(ctx context.Context, raised ids.TID, statuses []relays.Status) (ids.TID, error) {
	highest, _ := s.fetchDirectoryIncarnation(ctx) // Without it, the clock decides.
	for _, status := range statuses {
		highest = max(highest, s.verifyIncarnation(status.Incarnation))
	}
	own, err := s.Store.ReadIncarnation()
	if err != nil || own >= highest && own == raised && own != 0 {
		return own, err
	}
	command := state.Command{Durability: state.Recoverable} // A later restore exceeds it by its clock and the announcements.
	raised = s.Committer.Clock.NewRevision(max(own, highest))
	command.SetIncarnation(raised)
	if err := s.Store.Execute(ctx, &command); err != nil {
		return 0, err
	}
	return raised, s.announceIncarnation(ctx, statuses)
}

// checkIncarnation returns a fatalError if a relay or the directory has a later incarnation. It ignores those that fail.
// It announces its own to a directory that lacks it. Crawl requests take that to the relays.
func (s *Service) checkIncarnation(ctx context.Context, statuses []relays.Status) error {
	for _, status := range statuses {
		if err := s.compareIncarnation(ctx, s.verifyIncarnation(status.Incarnation), status.URL); err != nil {
			return err
		}
	}
	if s.HasStandardDirectory() { // It has none, and each request would count against its limit.
		return nil
	}
	announced, err := s.fetchDirectoryIncarnation(ctx)
	if err != nil {
		return nil
	}
	if own, err := s.Store.ReadIncarnation(); err == nil && announced < own {
		return s.announceIncarnation(ctx, statuses)
	}
	return s.compareIncarnation(ctx, announced, s.Directory.BaseURL)
}

// compareIncarnation enters PhaseSuperseded if announced, which sourceURL has returned, is above the stored incarnation.
func (s *Service) compareIncarnation(ctx context.Context, announced ids.TID, sourceURL string) error {
	if own, err := s.Store.ReadIncarnation(); err != nil || announced <= own {
		return err
	}
	// A deposed leader may not have applied the incarnation of its own group yet.
	if err := s.Store.Group.ReadBarrier(ctx); err != nil {
		return err
	}
	if own, err := s.Store.ReadIncarnation(); err != nil || announced <= own {
		return err
	}
	s.Store.AllowWrites(false)
	command := state.Command{Durability: state.Recoverable}
	command.SetSuperseded(sourceURL)
	if s.Store.Execute(ctx, &command) == nil { // After a failure, the next leader finds the same announcement.
		_ = s.Store.Execute(ctx, &state.Command{Durability: state.Recoverable}) // It tells the followers that the first is committed.
	}
	return newSupersededError(sourceURL)
}

func newSupersededError(sourceURL string) error {
	return fatalError{fmt.Errorf("%s shows that this host has been restored elsewhere, and that has replaced this data directory; "+
		"empty it, or to read or back it up first, start it where it reaches no peer and no client", sourceURL)}
}

// isPeer lets an operator read a replaced data directory, by starting it with other peers.
func (s *Service) isPeer(peerURL string) bool {
	const anyRelay = "\x01"
	return peerURL == s.Directory.BaseURL || slices.Contains(s.relayURLs, peerURL) || peerURL == anyRelay && len(s.relayURLs) > 0
}

// checkNotSuperseded passes a restored state, whose recovery deletes the mark.
func (s *Service) checkNotSuperseded() error {
	if s.Store.IsSuperseded() && s.Store.Group.Continuity() != replication.StateRestored {
		return newSupersededError(strings.Replace(s.Store.GetSupersedingPeer(), "\x01", "a relay", 1))
	}
	return nil
}

// StopWhenSuperseded runs on every member, and fails once that has applied the mark of a replaced group.
func (s *Service) StopWhenSuperseded(ctx context.Context) error {
	for {
		select {
		case <-s.AfterTick(incarnationCheckInterval):
		case <-ctx.Done():
			return nil
		}
		if err := s.checkNotSuperseded(); err != nil {
			return err
		}
	}
}

// WatchIncarnation runs on the leader until ctx ends, or until the group is known to be replaced.
func (s *Service) WatchIncarnation(ctx context.Context) error {
	for {
		tick := s.AfterTick(incarnationCheckInterval)
		err := s.checkIncarnation(ctx, relays.FetchStatuses(ctx, s.Node, s.relayURLs, nil))
		if isFatal(err) {
			return err
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
}
