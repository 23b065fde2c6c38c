package standarddirectory

import (
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// standardHost serves one repository, without extensions.
type standardHost struct {
	account *identitytest.Account

	mutex sync.Mutex
	repo  *repotest.Repo
}

func startHost(t *testing.T, directory *identitytest.Directory, handle string) *standardHost {
	host := new(standardHost)
	server := httptest.NewServer(host)
	t.Cleanup(server.Close)
	host.account = directory.CreateAccount(handle, server.URL)
	host.repo = repotest.New(host.account.DID, host.account.SigningKey)
	host.repo.NullPrev = true
	host.createPost()
	return host
}

func createPost(repo *repotest.Repo) *firehose.Commit {
	return repo.Apply(repotest.Put("app.bsky.feed.post/"+repo.NextRev().String(), map[string]any{"text": "hello", "createdAt": "2026-01-01T00:00:00Z"}))
}

// createPost signs with the account's current key.
func (h *standardHost) createPost() *firehose.Commit {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.repo.Key = h.account.SigningKey
	return createPost(h.repo)
}

func (h *standardHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	head := map[string]any{"did": h.repo.DID, "rev": h.repo.Head.Commit.Rev.String(), "head": h.repo.Head.CID.String(), "active": true}
	switch method := path.Base(r.URL.Path); method {
	case "com.atproto.sync.listRepos":
		_ = xrpc.WriteJSON(w, map[string]any{"repos": []any{head}})
	case "com.atproto.sync.getRepoStatus", "com.atproto.identity.resolveHandle":
		_ = xrpc.WriteJSON(w, head)
	case "com.atproto.sync.getRepo", "com.atproto.sync.getRecord":
		_, _ = w.Write(h.repo.Export())
	default:
		xrpc.WriteError(w, xrpc.NotImplemented(method))
	}
}

// standardRelay sends commits to its current subscriber without checking them.
type standardRelay struct {
	mutex      sync.Mutex
	subscriber net.Conn
	seq        int64
}

func (s *standardRelay) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if path.Base(r.URL.Path) != "com.atproto.sync.subscribeRepos" {
		http.NotFound(w, r)
	} else if conn, _, _, err := ws.UpgradeHTTP(r, w); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.subscriber = conn
	}
}

func (s *standardRelay) publish(commit *firehose.Commit) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.subscriber == nil {
		return net.ErrClosed
	}
	s.seq++
	commit.Seq = s.seq
	return wsutil.WriteServerBinary(s.subscriber, commit.Append(nil))
}
