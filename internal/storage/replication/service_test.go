package replication_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

// listService stores lists of values. The command "key=value" appends to a list, emits itself as an event and returns
// the new list, so a lost, repeated or reordered command changes every later answer.
type listService struct {
	*replication.Group
	// These are optional.
	lead           func(context.Context) error
	beforeApply    func()
	beforeResponse func()
}

func (s *listService) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if s.lead != nil {
		tasks.Go(func() { _ = s.Lead(ctx, s.lead) }) // It fails only with its leadership.
	}
	return s.Group.Run(ctx)
}

type listInstance = daemontest.Instance[*listService]

func openListService(node *daemon.Node, config replication.Config) (*listService, error) {
	service := new(listService)
	var err error
	if service.Group, err = replication.Open(node, config, service); err != nil {
		return nil, err
	}
	node.Router.Procedure("test.append", service.ForwardToLeader(service.serveAppend))
	node.Router.Query("test.read", func(w http.ResponseWriter, r *http.Request) error {
		list, err := service.readList(r.Context(), r.URL.Query().Get("key"))
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, list)
	})
	return service, nil
}

// openWithDefaultLeaderTimeout is for the tests of a handover, which must end before users' requests time out.
func openWithDefaultLeaderTimeout(node *daemon.Node, config replication.Config) (*listService, error) {
	config.LeaderTimeout = 0
	return openListService(node, config)
}

func (s *listService) serveAppend(w http.ResponseWriter, r *http.Request) error {
	var command string
	if err := xrpc.ReadJSON(r, 32<<20, &command); err != nil {
		return err
	}
	list, err := s.Propose([]byte(command), nil).Wait(r.Context())
	if err != nil {
		return err
	}
	if s.beforeResponse != nil {
		s.beforeResponse()
	}
	return xrpc.WriteJSON(w, list)
}

func (s *listService) Apply(tx *replication.Transaction, command []byte, _ any) (any, error) {
	if s.beforeApply != nil {
		s.beforeApply()
	}
	key, value, _ := strings.Cut(string(command), "=")
	if key == "skip" {
		tx.AdvanceSeq(1_000_000)
		return "", nil
	}
	if key == "erase" {
		tx.Reclaim([]byte(value), []byte(value+"\x01"))
		return "", tx.Delete([]byte(value))
	}
	list, _, err := store.Get(tx, []byte(key))
	list = append(list, value...)
	tx.Emit(0, command)
	return string(list), errors.Join(err, tx.Set([]byte(key), list))
}

func (s *listService) Reload(pebble.Reader) error {
	return nil
}

func (s *listService) readList(ctx context.Context, key string) (string, error) {
	if err := s.ReadBarrier(ctx); err != nil {
		return "", err
	}
	list, _, err := store.Get(s.Reader(), []byte(key))
	return string(list), err
}

// readEvents returns every retained event as "seq:payload".
func (s *listService) readEvents() ([]string, error) {
	var texts []string
	cursor := s.Events().NewCursor(s.Events().TrimmedSeq())
	for {
		events, err := cursor.Poll(1 << 20)
		if err != nil || len(events) == 0 {
			return texts, err
		}
		for _, event := range events {
			texts = append(texts, fmt.Sprintf("%d:%s", event.Seq, event.Payload))
		}
	}
}

func newStandalone(t testing.TB, config replication.Config) *listInstance {
	return daemontest.New(t, "test", func(node *daemon.Node) (*listService, error) { return openListService(node, config) })
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func appendValue(t testing.TB, instance *listInstance, command string) {
	t.Helper()
	requireNoError(t, instance.Client().Procedure(t.Context(), "test.append", command, nil))
}

func requireList(t testing.TB, instance *listInstance, key, expected string) {
	t.Helper()
	instance.WaitUntilReady()
	if list, err := instance.Service.readList(t.Context(), key); err != nil || list != expected {
		t.Fatalf("list %q at %s = %.80q, error %v, expected %.80q", key, instance.URL, list, err, expected)
	}
}
