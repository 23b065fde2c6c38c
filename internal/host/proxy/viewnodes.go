package proxy

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/platform/netclient"
)

const (
	// nodeBackoff is how long a query node that has failed gets requests only if every other has failed too.
	nodeBackoff = 3 * time.Second
	// nodeTimeout is how long a read waits for the head of a response before it tries another node. It exceeds every wait of a view.
	nodeTimeout = 12 * time.Second
)

// viewNode is one query node of the default view. A reader stays with one, which then alone caches its follows and its
// token, and never shows it an earlier state than before.
type viewNode struct {
	url      string
	failedAt atomic.Pointer[time.Time]
}

type viewNodes []*viewNode

func newViewNodes(urls []string) (nodes viewNodes) {
	for _, url := range urls {
		nodes = append(nodes, &viewNode{url: url})
	}
	return nodes
}

// selectNode uses rendezvous hashing, so every member of the host agrees, and a change of the nodes moves only their own readers.
// If all have failed recently, it returns the one whose failure is oldest.
func (nodes viewNodes) selectNode(reader string, now time.Time) *viewNode {
	var best, oldest *viewNode
	var bestScore uint64
	for _, node := range nodes {
		if failedAt := node.failedAt.Load(); failedAt != nil && now.Sub(*failedAt) < nodeBackoff {
			if oldest == nil || failedAt.Before(*oldest.failedAt.Load()) {
				oldest = node
			}
		} else if score := xxhash.Sum64String(reader + " " + node.url); best == nil || score > bestScore {
			best, bestScore = node, score
		}
	}
	if best == nil {
		return oldest
	}
	return best
}

// sendToNode tries another node if one does not respond and the request is a read or was not sent. A refusal is not
// repeated, because that would multiply the load of an overloaded view.
func (nodes viewNodes) sendToNode(ctx context.Context, reader string, isRead bool, send func(ctx context.Context, url string) (*http.Response, error)) (*http.Response, error) {
	for attempt := 1; ; attempt++ {
		node := nodes.selectNode(reader, time.Now())
		attemptCtx, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(nodeTimeout, cancel)
		if !isRead || attempt == len(nodes) {
			timer.Stop()
		}
		response, err := send(attemptCtx, node.url)
		if timer.Stop(); err == nil {
			response.Body = releasingBody{response.Body, cancel}
			return response, nil
		}
		if cancel(); ctx.Err() != nil || err == errInvalidTarget {
			return nil, err
		}
		if node.failedAt.Store(new(time.Now())); attempt == len(nodes) || !isRead && !netclient.IsDialError(err) {
			return nil, err
		}
	}
}

// releasingBody calls release, which may be repeated, when it is closed.
type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}
