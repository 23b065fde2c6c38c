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
)

// A restore from a copy of the archive, or from a backup alone, does not reach the real archive, and so replaces nothing.
// Its announcement would still stop the real host, which has the later writes. So a restored host first asks its public URL.
// It stops if a host answers there that has the same peers, and whose archive shows no restore. Only hosts with the same
// secrets can ask or answer.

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
