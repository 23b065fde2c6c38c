package simulation

import (
	"bytes"
	"context"
	"net"
	"regexp"
	"strings"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/history"
)

var fetchPattern = regexp.MustCompile(`^(?:GET|POST) /xrpc/(com\.atproto\.sync\.getRepo|social\.mumble\.sync\.getCommits)[? ]`)

// observeFetches records the repairs of a view from its first backfill to the first fault other than one of the archive.
// Nothing is damaged then, so the checker accepts only those of accounts whose identities have changed (P5).
func (w *world) observeFetches(m *machine, dial netclient.DialFunc) netclient.DialFunc {
	if m.service.role != "view" && m.service.role != "indexer" {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return observedConn{conn, w}, nil
	}
}

type observedConn struct {
	net.Conn
	world *world
}

func (c observedConn) Write(data []byte) (int, error) {
	if method := fetchPattern.FindSubmatch(data); method != nil {
		c.world.runLocked(func() { c.world.recordFetch(string(method[1]), data) })
	}
	return c.Conn.Write(data)
}

func (w *world) recordFetch(method string, request []byte) {
	fetch := &history.Fetch{Time: history.Now(), Method: method}
	for _, a := range w.accounts {
		if bytes.Contains(request, []byte(strings.TrimPrefix(a.did, "did:plc:"))) {
			fetch.DIDs = append(fetch.DIDs, a.did)
		}
	}
	w.logf("view", "fetches %v with %s", fetch.DIDs, method)
	if w.count("repairs"); w.isBackfilled && len(w.faultPeriods) == 0 {
		w.record(history.Event{Fetch: fetch})
	}
}
