package recovery

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

// A restore from a copy of the archive, or from a backup alone, does not reach the real archive, and so replaces nothing.
// Its announcement would still stop the real host, which has the later writes. Two rules prevent that:
//
//   - The state names the store of its archive. A host that is restored with another one announces nothing to the directory until
//     its public URL leads to it, which that of a rehearsal never does. Relays take an incarnation only from that URL anyway.
//   - A restored host asks its public URL, and stops if a host answers there that has the same peers, and whose archive shows
//     no restore. Only hosts with the same secrets can ask or answer.

var (
	// storeIdentityKey holds the identity of the archive's store in the last term. It is absent in the state of 2ed7ce04.
	storeIdentityKey = state.MetadataKey("archive store identity")
	// possibleCopyKey is present from a restore with another store until the public URL has led to this host.
	possibleCopyKey = state.MetadataKey("possible copy")
)

const noStoreIdentity = "none"

// noteStoreIdentity adds its rows to the command that starts a term.
func (s *Service) noteStoreIdentity(term *state.Command) error {
	identity := noStoreIdentity
	if s.Archive != nil {
		identity = s.Archive.GetStoreIdentity()
	}
	stored, err := s.Store.ReadRow(storeIdentityKey)
	if err != nil || identity == "" || identity == string(stored) {
		return err
	}
	if s.Store.Group.Continuity() == replication.StateRestored && s.Store.HasSecrets() { // The state of 2ed7ce04 can come from any store.
		term.Set(possibleCopyKey, []byte{1})
	}
	if stored != nil && string(stored) != noStoreIdentity {
		term.Set(state.MovedArchiveKey, []byte{1})
	}
	term.Set(storeIdentityKey, []byte(identity))
	return nil
}

// checkMayAnnounce reports whether the directory may get this host's incarnation. Its only errors are those of checkNotCopy and of the store.
func (s *Service) checkMayAnnounce(ctx context.Context, own ids.TID, statuses []relays.Status) (bool, error) {
	if row, err := s.Store.ReadRow(possibleCopyKey); row == nil {
		return err == nil, err
	}
	// A relay can reach the public URL even if this machine cannot.
	isAtRelay := slices.ContainsFunc(statuses, func(status relays.Status) bool { return s.verifyIncarnation(status.Incarnation) == own })
	if !isAtRelay && s.fetchPublicIncarnation(ctx) != own {
		s.copyLogging.Do(func() {
			s.Logger.Warn("the host was restored without its original archive, and replaces the former host only once its public URL leads here", "publicUrl", s.PublicURL)
		})
		return false, s.checkNotCopy(ctx)
	}
	command := state.Command{Durability: state.Recoverable}
	command.Delete(possibleCopyKey)
	return true, s.Store.Execute(ctx, &command)
}

// fetchPublicIncarnation returns the verified incarnation of the host at the public URL, or 0 after a failure.
func (s *Service) fetchPublicIncarnation(ctx context.Context) ids.TID {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	s.Network.Trust(s.PublicURL)
	incarnation, _ := hostapi.NewClient(s.Network.HTTP(), s.PublicURL).GetIncarnation(ctx)
	return s.verifyIncarnation(incarnation)
}

// copyCheckPath returns an empty body unless the caller is a copy.
const copyCheckPath = "/_host/copy-check"

func (s *Service) authenticateCopyCheck(direction string, params url.Values) string {
	mac := hmac.New(sha256.New, s.Store.GetSecrets().TokenKey)
	fmt.Fprintln(mac, copyCheckPath, direction, params.Get("nonce"), params.Get("incarnation"), params["peer"])
	return fmt.Sprintf("%x", mac.Sum(nil))
}

// checkNotCopy returns a fatalError for a copy of a running host. Any failure counts as the loss of the former host.
func (s *Service) checkNotCopy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	params := url.Values{"nonce": {rand.Text()}, "incarnation": {s.Store.Group.FormatIncarnation()}, "peer": append([]string{s.Directory.BaseURL}, s.relayURLs...)}
	params.Set("proof", s.authenticateCopyCheck("request", params))
	if proof, err := s.fetchCopyProof(ctx, params); err != nil || !hmac.Equal(proof, []byte(s.authenticateCopyCheck("response", params))) {
		return nil
	}
	err := fmt.Errorf("the host at %s runs, and its archive shows no restore, so this is a copy; to rehearse, restore again with a --directory "+
		"and a --relay of its own, and to replace that host, restore from its archive", s.PublicURL)
	s.Store.Group.Supersede(err) // A restart while that host is down must not replace it either.
	return fatalError{err}
}

func (s *Service) fetchCopyProof(ctx context.Context, params url.Values) ([]byte, error) {
	s.Network.Trust(s.PublicURL)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.PublicURL+copyCheckPath+"?"+params.Encode(), http.NoBody)
	if err != nil {
		return nil, err
	}
	response, err := s.Network.HTTP().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, 2*sha256.Size))
}

func (s *Service) serveCopyCheck(w http.ResponseWriter, r *http.Request) error {
	params := r.URL.Query()
	if s.Store.HasSecrets() && hmac.Equal([]byte(params.Get("proof")), []byte(s.authenticateCopyCheck("request", params))) &&
		slices.ContainsFunc(params["peer"], s.isPeer) && !s.Store.IsSuperseded() && s.Store.Group.IsCurrentInsteadOf(r.Context(), params.Get("incarnation")) {
		_, err := io.WriteString(w, s.authenticateCopyCheck("response", params))
		return err
	}
	return nil
}
