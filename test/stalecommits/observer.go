package stalecommits

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/cli/cluster"
)

// viewMessage is a message of subscribeChanges or a response of listRecords.
type viewMessage struct {
	Type             string `json:"$type"`
	DID, Rev, Cursor string
	Ops, Records     []struct{ CID string }
}

func (m viewMessage) listRecordCIDs() (cids []string) {
	for _, record := range append(m.Ops, m.Records...) {
		if record.CID != "" {
			cids = append(cids, record.CID)
		}
	}
	return cids
}

func (r *Recorder) readRecords(ctx context.Context, view cluster.Node, did string) {
	var message viewMessage
	_, body, err := sendRequest(ctx, http.MethodGet, view.URL+"/xrpc/social.mumble.view.listRecords?did="+did, nil)
	if err == nil {
		err = json.Unmarshal(body, &message)
	}
	if err != nil {
		r.addEvent(Event{Kind: KindFailedRequest, Node: view.Name, DID: did, Error: err.Error()})
		return
	}
	r.addEvent(Event{Kind: KindRead, Node: view.Name, DID: did, Rev: message.Rev, RecordCIDs: message.listRecordCIDs()})
}

// observeChanges records each step that view applies to dids until ctx ends. It resumes with a cursor, so it misses none.
func (r *Recorder) observeChanges(ctx context.Context, view cluster.Node, dids []string) {
	query := url.Values{"did": dids}
	_ = retryUntilSuccess(ctx, func() error { // Every connection ends with an error.
		err := r.readChanges(ctx, view, query)
		if ctx.Err() == nil {
			r.addEvent(Event{Kind: KindFailedRequest, Node: view.Name, Error: err.Error()})
		}
		return err
	})
}

// readChanges stores each cursor in query.
func (r *Recorder) readChanges(ctx context.Context, view cluster.Node, query url.Values) error {
	address := "ws" + strings.TrimPrefix(view.URL, "http") + "/xrpc/social.mumble.view.subscribeChanges?" + query.Encode()
	connection, buffered, _, err := ws.Dialer{Timeout: requestTimeout}.Dial(ctx, address)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	stream := struct {
		io.Reader
		io.Writer
	}{connection, connection}
	if buffered != nil {
		stream.Reader = buffered
	}
	for {
		_ = connection.SetDeadline(time.Now().Add(requestTimeout)) // If it fails, so does the read.
		var message viewMessage
		text, err := wsutil.ReadServerText(stream)
		if err == nil {
			err = json.Unmarshal(text, &message)
		}
		switch {
		case err != nil:
			return err
		case message.Cursor != "":
			query.Set("cursor", message.Cursor)
		case strings.HasSuffix(message.Type, "#reset"):
			r.addEvent(Event{Kind: KindReset, Node: view.Name})
		case message.DID != "":
			r.addEvent(Event{Kind: KindStreamed, Node: view.Name, DID: message.DID, Rev: message.Rev, RecordCIDs: message.listRecordCIDs()})
		}
	}
}
