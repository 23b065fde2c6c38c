package plc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// maxEntryBytes bounds the JSON of one entry. The log has no limit: it never shrinks, so whoever holds a rotation key
// could grow it past one, and thereby keep the owner from undoing a takeover.
const maxEntryBytes = 256 << 10

// entryTimeout bounds the wait for one entry. For the same reason, the whole log has no timeout.
const entryTimeout = 15 * time.Second

// VisitOperations validates the audit log of an identity as it arrives, and calls visit with each operation, nullified
// ones included. The last one is in force. After an error, the visited operations are not the whole log.
func (c Client) VisitOperations(ctx context.Context, did ids.DID, visit func(AcceptedOperation)) (Chain, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(entryTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	response, err := c.openResponse(ctx, http.MethodGet, "/"+url.PathEscape(string(did))+"/log/audit", nil)
	if err != nil {
		return nil, c.convertNotFound(did, err)
	}
	defer xrpc.DiscardBody(response)
	var chain Chain
	err = decodeEntries(response.Body, func(entry *Entry) (err error) {
		var accepted AcceptedOperation
		if chain, accepted, err = chain.appendEntry(did, entry); err == nil {
			visit(accepted)
			timer.Reset(entryTimeout)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the audit log of %s: %w", did, err)
	}
	if len(chain) == 0 {
		return nil, newEmptyLogError(did)
	}
	return chain, nil
}

func decodeEntries(body io.Reader, visit func(*Entry) error) error {
	limited := &io.LimitedReader{R: body, N: maxEntryBytes}
	decoder := json.NewDecoder(limited)
	if token, err := decoder.Token(); token != json.Delim('[') {
		return errors.Join(errors.New("expected a JSON array"), err)
	}
	for index := 0; decoder.More(); index++ {
		var entry Entry
		err := decoder.Decode(&entry)
		if err == nil {
			err = visit(&entry)
		} else if limited.N == 0 {
			err = fmt.Errorf("its size exceeds %d bytes", maxEntryBytes)
		}
		if err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		limited.N = maxEntryBytes
	}
	if _, err := decoder.Token(); err != nil {
		return fmt.Errorf("the JSON array is incomplete: %w", err)
	}
	return nil
}
