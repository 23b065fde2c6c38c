package independent

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	cbg "github.com/whyrusleeping/cbor-gen"

	"mumble.social/mumble/internal/cli/cluster"
)

// streamIdleTimeout ends a connection whose peer vanished without closing it.
const streamIdleTimeout = 5 * time.Second

// splitFrame returns the type of a frame ("error" for an error) and its payload.
func splitFrame(frame []byte) (frameType string, payload []byte, err error) {
	var rawHeader cbg.Deferred
	if err := rawHeader.UnmarshalCBOR(bytes.NewReader(frame)); err != nil {
		return "", nil, err
	}
	header, err := atdata.UnmarshalCBOR(rawHeader.Raw)
	if frameType = object(header).getText("t"); frameType == "" {
		frameType = "error"
	}
	return frameType, frame[len(rawHeader.Raw):], err
}

// subscribe follows one node's stream from its start, and resumes with a cursor.
func (r *Recorder) subscribe(ctx context.Context, node cluster.Node) {
	for cursor := int64(0); sleep(ctx, retryInterval); {
		cursor = r.readStream(ctx, node, cursor)
	}
}

// dialStream opens a WebSocket. The returned stream includes bytes that were buffered during the handshake.
func dialStream(ctx context.Context, address string) (net.Conn, io.ReadWriter, error) {
	connection, buffered, _, err := ws.Dialer{Timeout: streamIdleTimeout}.Dial(ctx, address)
	if buffered == nil {
		return connection, connection, err
	}
	return connection, struct {
		io.Reader
		io.Writer
	}{buffered, connection}, err
}

func (r *Recorder) readStream(ctx context.Context, node cluster.Node, cursor int64) int64 {
	address := fmt.Sprintf("ws%s/xrpc/com.atproto.sync.subscribeRepos?cursor=%d", strings.TrimPrefix(node.URL, "http"), cursor)
	start := r.getTime()
	connection, stream, err := dialStream(ctx, address)
	if err != nil {
		return cursor
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	for connection.SetDeadline(time.Now().Add(streamIdleTimeout)) == nil {
		frame, err := wsutil.ReadServerBinary(stream)
		if err != nil {
			break
		}
		entry := &Entry{Kind: kindFrame, Node: node.Name, Service: node.Service, Start: start, End: r.getTime(), CID: computeCID(frame)}
		r.recordFrame(entry, frame)
		cursor = max(cursor, entry.Seq)
	}
	return cursor
}

func (r *Recorder) recordFrame(entry *Entry, frame []byte) {
	frameType, payload, err := splitFrame(frame)
	var fields object
	if err == nil {
		fields, err = atdata.UnmarshalCBOR(payload)
	}
	if err != nil {
		entry.Error = err.Error()
	}
	entry.Method = strings.TrimSpace(frameType + " " + fields.getText("name") + fields.getText("error"))
	entry.DID = fields.getText("repo") + fields.getText("did")
	entry.Seq, _ = fields["seq"].(int64)
	r.mutex.Lock()
	if !r.frames[entry.CID] {
		r.frames[entry.CID], entry.Body = true, bytes.Clone(payload)
	}
	key := [2]string{entry.Node, entry.DID}
	r.streamRevs[key] = max(r.streamRevs[key], fields.getText("rev"))
	r.mutex.Unlock()
	r.addEntry(entry)
}

// waitForStreams waits until each subscriber has the head of every repository that its node serves.
func (r *Recorder) waitForStreams(deadline time.Time) {
	for _, account := range r.accounts {
		host := account.getState().host
		head := decodeObject(r.callMethod(host, buildHostRead(methodLatestCommit, account.did), "", nil).Body).getText("rev")
		for _, node := range r.config.Manifest.Nodes {
			if node.Service != host.Service && !strings.HasPrefix(node.Service, cluster.RoleRelay) {
				continue
			}
			if !retryUntil(deadline, func() bool {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				return r.streamRevs[[2]string{node.Name, account.did}] >= head
			}) {
				r.addEntry(&Entry{Kind: kindFrame, Node: node.Name, DID: account.did, End: r.getTime(), Error: "the stream never reached head " + head})
			}
		}
	}
}
