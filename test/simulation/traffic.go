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
	// revisionPattern matches the fields did and rev of a commit in DAG-CBOR. Two accounts can have the same revision.
	revisionPattern = regexp.MustCompile(`cdidx (did:plc:[2-7a-z]{24})crevm([2-7a-z]{13})`)
)

// revisionMatchBytes is the length of every match of revisionPattern.
const revisionMatchBytes = len("cdidx did:plc:") + 24 + len("crevm") + 13

// observeTraffic records the repairs that a view requests, and the commits that a relay receives.
func (w *world) observeTraffic(m *machine, p *process, dial netclient.DialFunc) netclient.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		switch {
		case err == nil && (m.service.role == "view" || m.service.role == "indexer"):
			return viewConn{conn, w}, nil
		case err == nil && m.service.role == "relay" && m.service != w.liar:
			return &relayConn{Conn: conn, relay: m.service, world: w, process: p}, nil
		}
		return conn, err
	}
}

type relayConn struct {
	net.Conn
	world   *world
	relay   *service
	process *process
	suffix  []byte // Of the earlier reads. A match can start in it.
}

func (c *relayConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	data := append(c.suffix, buffer[:byteCount]...)
	for _, match := range revisionPattern.FindAllSubmatch(data, -1) {
		c.world.runLocked(func() {
			c.world.receipts = append(c.world.receipts, receipt{c.relay, c.process, string(match[1]), string(match[2]), history.Now()})
		})
	}
	c.suffix = append(data[:0], data[max(len(data)-revisionMatchBytes+1, 0):]...)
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
