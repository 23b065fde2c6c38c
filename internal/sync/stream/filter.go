package stream

import (
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/scheduler"
)

// A subscription with the parameter "collection" gets the commits that have an operation in such a collection, and every
// event of its accounts. Those are the authors of such commits, from then on, and the accounts whose hashes the subscriber
// sends in binary messages. So the server keeps nothing between connections. See journal/decisions/views-of-selected-collections.md.
const (
	collectionParameter = "collection"
	// accountCountParameter is the number of hashes that the server waits for before it sends an event.
	accountCountParameter = "accountCount"
	accountsTimeout       = 30 * time.Second
	hashesPerMessage      = 4096
	// filteredAccountBytes is the memory of a hash in a map, with room for its growth.
	filteredAccountBytes = 16
	// progressInterval is how often the subscriber's cursor advances while every event is omitted.
	progressInterval = 5 * time.Second
)

// Filter selects the events of a subscription. A standard peer ignores it. Its methods are safe for concurrent use.
type Filter interface {
	ListCollections() []string
	// ListAccountHashes returns the results of hostapi.HashAccount so far. Later results only append to them, and close extended.
	ListAccountHashes() (hashes []uint32, extended <-chan struct{})
}

func addFilterParams(params url.Values, filter Filter) {
	if filter != nil {
		hashes, _ := filter.ListAccountHashes()
		params[collectionParameter] = filter.ListCollections()
		params.Set(accountCountParameter, strconv.Itoa(len(hashes)))
	}
}

// sendAccountHashes returns when ctx ends or a write fails.
func (s *subscription) sendAccountHashes(ctx context.Context) {
	for sentCount := 0; s.filter != nil; {
		hashes, extended := s.filter.ListAccountHashes()
		for chunk := range slices.Chunk(hashes[sentCount:], hashesPerMessage) {
			var payload []byte
			for _, hash := range chunk {
				payload = hostapi.AppendAccountHash(payload, hash)
			}
			_ = s.conn.SetWriteDeadline(time.Now().Add(standardIdleTimeout))
			if _, err := s.conn.Write(ws.MustCompileFrame(ws.MaskFrameInPlace(ws.NewBinaryFrame(payload)))); err != nil {
				_ = s.conn.Close() // The server would omit the events of these accounts.
				return
			}
		}
		sentCount = len(hashes)
		select {
		case <-extended:
		case <-ctx.Done():
			return
		}
	}
}

// sessionFilter is the Filter of one session. A nil one selects every event.
type sessionFilter struct {
	collections []string
	memory      *scheduler.Budget
	client      string
	received    chan struct{} // Closed once awaitedCount is zero.

	mutex        sync.Mutex
	awaitedCount int64
	// accounts is nil once memory has refused it. The session then sends every event, which the subscriber must accept in any case.
	accounts      map[uint32]struct{}
	reservedBytes int64

	// These belong to the goroutine that sends events. omittedSeq is that of the last event, if it was omitted and not reported.
	omittedSeq, initialEndSeq int64
	progressAt                time.Time
}

func parseFilter(query url.Values, memory *scheduler.Budget, client string) (*sessionFilter, error) {
	collections := query[collectionParameter]
	if err := hostapi.CheckCollections(collections); err != nil {
		return nil, xrpc.InvalidRequest("%v", err)
	} else if len(collections) == 0 {
		return nil, nil
	}
	count, err := xrpc.ParseInteger(accountCountParameter, query.Get(accountCountParameter), 0, 0, 1<<32)
	filter := &sessionFilter{collections: collections, memory: memory, client: client, received: make(chan struct{}), awaitedCount: count, accounts: make(map[uint32]struct{})}
	if count == 0 {
		close(filter.received)
	}
	return filter, err
}

// release must follow the last use of the filter.
func (f *sessionFilter) release() {
	if f != nil {
		f.memory.Release(f.client, f.reservedBytes)
		f.accounts, f.reservedBytes = nil, 0
	}
}

// addAccount requires the mutex.
func (f *sessionFilter) addAccount(hash uint32) {
	const reservationBytes = hashesPerMessage * filteredAccountBytes
	if f.accounts != nil && int64(len(f.accounts))*filteredAccountBytes >= f.reservedBytes {
		if !f.memory.TryAcquire(f.client, reservationBytes) {
			f.release()
			return
		}
		f.reservedBytes += reservationBytes
	}
	if f.accounts != nil {
		f.accounts[hash] = struct{}{}
	}
}

// readAccounts reads one message of hashes.
func (f *sessionFilter) readAccounts(message io.Reader) error {
	const maxMessageBytes = hashesPerMessage * hostapi.AccountHashBytes
	payload, err := io.ReadAll(io.LimitReader(message, maxMessageBytes+1))
	if err != nil {
		return err
	} else if len(payload)%hostapi.AccountHashBytes != 0 {
		return errors.New("a message of account hashes is too long, or ends within one")
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, hash := range hostapi.DecodeAccountHashes(payload) {
		f.addAccount(hash)
		if f.awaitedCount--; f.awaitedCount == 0 {
			close(f.received)
		}
	}
	return nil
}

// waitForAccounts reports whether the announced hashes have arrived in time. initialEndSeq is the end of the subscriber's backlog.
func (f *sessionFilter) waitForAccounts(ctx context.Context, initialEndSeq int64) bool {
	if f == nil {
		return true
	}
	f.initialEndSeq, f.progressAt = initialEndSeq, time.Now()
	select {
	case <-f.received:
		return true
	case <-ctx.Done():
	case <-time.After(accountsTimeout):
	}
	return false
}

// omitsEvent must be called for each event, in order.
func (f *sessionFilter) omitsEvent(frame []byte, seq int64) bool {
	if f == nil {
		return false
	}
	summary, _ := firehose.Peek(frame) // The log has only valid frames.
	hash := hostapi.HashAccount(summary.DID)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isSelected := f.accounts[hash]; isSelected || f.accounts == nil {
		f.omittedSeq = 0
	} else if f.omittedSeq = seq; firehose.HasOpInCollections(frame, f.collections) {
		f.addAccount(hash)
		f.omittedSeq = 0
	}
	return f.omittedSeq != 0
}

// appendProgress adds a #progress message if one is due: at the end of the subscriber's backlog, and then after each progressInterval.
func (f *sessionFilter) appendProgress(messages []message) []message {
	if f == nil || f.omittedSeq == 0 {
		return messages
	}
	endsBacklog := f.initialEndSeq != 0 && f.omittedSeq >= f.initialEndSeq
	if !endsBacklog && time.Since(f.progressAt) < progressInterval {
		return messages
	}
	if endsBacklog {
		f.initialEndSeq = 0
	}
	messages = append(messages, message{frame: firehose.AppendProgress(nil, f.omittedSeq)})
	f.omittedSeq, f.progressAt = 0, time.Now()
	return messages
}
