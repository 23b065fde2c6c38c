package identities

import (
	"net/http"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
)

// checkCertificateName tells a proxy that gets certificates on demand whether a name is one of this host's handles.
// Without it, anyone could use up the quota of the certificate authority.
func (s *Service) checkCertificateName(w http.ResponseWriter, r *http.Request) error {
	name := strings.ToLower(r.URL.Query().Get("domain"))
	did, err := s.findHandle(name)
	if err != nil {
		return err
	}
	if (did == "" || !strings.HasSuffix(name, s.HandleDomain)) && name != backend.ProbeName+s.HandleDomain {
		return newHandleNotFound(http.StatusNotFound, name)
	}
	return xrpc.WriteJSON(w, map[string]bool{"success": true})
}
