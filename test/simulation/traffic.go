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

var (
	fetchPattern = regexp.MustCompile(`^(?:GET|POST) /xrpc/(com\.atproto\.sync\.getRepo|social\.mumble\.sync\.getCommits)[? ]`)
	// revisionPattern matches the field rev of a commit in DAG-CBOR.
	revisionPattern = regexp.MustCompile(`crevm([2-7a-z]{13})`)
)

// observeTraffic records the repairs that a view requests, and the commits that a relay receives.
func (w *world) observeTraffic(m *machine, p *process, dial netclient.DialFunc) netclient.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		switch {
		case err == nil && (m.service.role == "view" || m.service.role == "indexer"):
			return viewConn{conn, w}, nil
		case err == nil && m.service.role == "relay" && m.service != w.liar:
			return relayConn{conn, w, p}, nil
		}
		return conn, err
	}
}

type relayConn struct {
	net.Conn
	world   *world
	process *process
}

func (c relayConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	for _, match := range revisionPattern.FindAllSubmatch(buffer[:byteCount], -1) {
		c.world.runLocked(func() {
			c.world.receipts = append(c.world.receipts, receipt{c.process, string(match[1]), history.Now()})
		})
	}
	return byteCount, err
}

type viewConn struct {
	net.Conn
	world *world
}

func (c viewConn) Write(data []byte) (int, error) {
	if method := fetchPattern.FindSubmatch(data); method != nil {
		c.world.runLocked(func() { c.world.recordFetch(string(method[1]), data) })
	}
	return c.Conn.Write(data)
}

// recordFetch gives the checker the repairs between a view's first backfill and the first fault other than one of the
// archive. Nothing is damaged then, so it accepts only those of accounts whose identities have changed (P5).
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
