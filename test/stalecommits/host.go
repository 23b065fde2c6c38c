package stalecommits

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync"
)

// Host is a standard host that never reads the directory, so it keeps serving an account that has left.
type Host struct {
	URL   string
	heads sync.Map // From DID to *commit.
}

func describeHead(head *commit) map[string]any {
	return map[string]any{"did": head.did, "rev": head.rev, "cid": head.cid.String(), "head": head.cid.String(), "active": true}
}

func writeJSON(writer http.ResponseWriter, status int, body map[string]any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The client has disconnected.
}

func (h *Host) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch method := strings.TrimPrefix(request.URL.Path, "/xrpc/com.atproto.sync."); method {
	case "listRepos":
		repos := []any{}
		for _, head := range h.heads.Range {
			repos = append(repos, describeHead(head.(*commit)))
		}
		writeJSON(writer, http.StatusOK, map[string]any{"repos": repos})
	case "getRepo", "getLatestCommit", "getRepoStatus":
		if head, found := h.heads.Load(request.FormValue("did")); !found {
			writeJSON(writer, http.StatusBadRequest, map[string]any{"error": "RepoNotFound"})
		} else if method == "getRepo" {
			writer.Header().Set("Content-Type", "application/vnd.ipld.car")
			_, _ = writer.Write(head.(*commit).export) // The client has disconnected.
		} else {
			writeJSON(writer, http.StatusOK, describeHead(head.(*commit)))
		}
	default:
		writeJSON(writer, http.StatusNotImplemented, map[string]any{"error": "MethodNotImplemented"})
	}
}
