package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

// A host's stream lacks the seals from before the relay's first subscription, or before a lost cursor.
// The relay therefore also copies all of a host's seals: at once in those cases, and otherwise daily.
const (
	backfillPrefix = "B" // Followed by the host's URL. The value is the Unix time of its last backfill since it last lost events.
	// backfilledSuffix gives a copied seal its own row, because the stream may have had a later one that was not admitted.
	backfilledSuffix       = " "
	backfillInterval       = 24 * time.Hour
	backfillTimeout        = 5 * time.Minute
	backfillPollInterval   = 250 * time.Millisecond
	maxConcurrentBackfills = 32
	// A host's timeout grows with its accounts, so that a few hosts that hang do not hold every slot for minutes.
	minBackfillTimeout     = 10 * time.Second
	backfillTimePerAccount = 50 * time.Millisecond
	// foreignSealAllowance, plus a host's number of accounts, bounds its seals of accounts that are not known to be its own.
	foreignSealAllowance = 1000
)

// backfillTable knows whose seals must be copied. It is safe for concurrent use.
type backfillTable struct {
	db *pebble.DB

	mutex       sync.Mutex
	hosts       map[string]*backfillState // By URL.
	invalidURLs []string                  // Hosts that have lost events since the last batch.
}

type backfillState struct {
	completedAt  time.Time // Zero while seals may be missing.
	lossCount    int
	failureCount int
	retryAt      time.Time
	isRunning    bool
	// streamAllowance is how many more streamed seals of foreign accounts are kept until the next backfill.
	streamAllowance int64
}

func loadBackfillTable(db *pebble.DB) (*backfillTable, error) {
	t := &backfillTable{db: db, hosts: make(map[string]*backfillState)}
	return t, store.Scan(db, store.PrefixBounds([]byte(backfillPrefix)), func(key, value []byte) error {
		completedAt, _ := binary.Varint(value)
		t.findState(string(key[len(backfillPrefix):])).completedAt = time.Unix(completedAt, 0)
		return nil
	})
}

func (t *backfillTable) findState(hostURL string) *backfillState {
	if t.hosts[hostURL] == nil {
		t.hosts[hostURL] = &backfillState{streamAllowance: foreignSealAllowance}
	}
	return t.hosts[hostURL]
}

// noteLostEvents implements reposync.Config.OnLostEvents.
func (t *backfillTable) noteLostEvents(hostURL string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.findState(hostURL)
	if !state.completedAt.IsZero() {
		t.invalidURLs = append(t.invalidURLs, hostURL)
	}
	state.completedAt, state.lossCount = time.Time{}, state.lossCount+1
}

// addLosses adds the losses so far to the update of a batch, which is no later than the one that moves the cursors past them.
func (t *backfillTable) addLosses(update *pebble.Batch) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hostURL := range t.invalidURLs {
		err = errors.Join(err, update.Delete([]byte(backfillPrefix+hostURL), nil))
	}
	t.invalidURLs = nil
	return err
}

// resetAllowance lets a host's stream add as many foreign seals as a backfill may. A former copy gets its first seal at
// its host's upgrade from format 2, which can follow the backfill.
func (t *backfillTable) resetAllowance(source reposync.SourceStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findState(source.URL).streamAllowance = foreignSealAllowance + source.AccountCount
}

// takeAllowance reports whether to keep a streamed seal that is not admitted.
func (t *backfillTable) takeAllowance(hostURL string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.findState(hostURL)
	state.streamAllowance--
	return state.streamAllowance >= 0
}

// isPending reports whether the relay may lack seals of the host.
func (t *backfillTable) isPending(hostURL string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findState(hostURL).completedAt.IsZero()
}

// beginBackfill reports whether a backfill of the host is due. If so, the caller must call finish with its result.
func (t *backfillTable) beginBackfill(hostURL string) (finish func(error) error, isDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state, startedAt := t.findState(hostURL), time.Now()
	if state.isRunning || startedAt.Before(state.retryAt) || startedAt.Sub(state.completedAt) < backfillInterval {
		return nil, false
	}
	state.isRunning = true
	lossCount := state.lossCount
	return func(err error) error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		// A host that keeps failing or losing events gets at most half of one backfill's time.
		state.isRunning, state.retryAt = false, time.Now().Add(time.Since(startedAt))
		if err != nil {
			state.retryAt = state.retryAt.Add(min(backfillPollInterval<<min(state.failureCount, 20), backfillTimeout))
			state.failureCount++
			return err
		}
		if state.failureCount = 0; state.lossCount != lossCount {
			return nil
		}
		state.completedAt = startedAt
		return t.db.Set([]byte(backfillPrefix+hostURL), binary.AppendVarint(nil, startedAt.Unix()), pebble.NoSync)
	}, true
}

// runSealBackfills returns once ctx is canceled and its goroutines have exited.
func (r *Relay) runSealBackfills(ctx context.Context) error {
	var backfills sync.WaitGroup
	defer backfills.Wait()
	slots := semaphore.NewWeighted(maxConcurrentBackfills)
	for ticks := time.Tick(backfillPollInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		for _, source := range r.engine.ListSources() {
			if source.Banned || !source.Connected && !source.IsListed {
				continue
			}
			finish, isDue := r.storage.backfills.beginBackfill(source.URL)
			if !isDue {
				continue
			}
			if slots.Acquire(ctx, 1) != nil {
				return nil
			}
			backfills.Go(func() {
				defer slots.Release(1)
				r.storage.backfills.resetAllowance(source)
				err := r.backfillSeals(ctx, source.URL)
				if err == nil {
					err = r.backfillSignedHeads(ctx, source.URL)
				}
				if err := finish(err); err != nil && ctx.Err() == nil {
					r.node.Logger.Warn("copying a host's seals failed and will be retried", "host", source.URL, "error", err)
				}
			})
		}
	}
}

func computeBackfillTimeout(source reposync.SourceStatus) time.Duration {
	return min(backfillTimeout, minBackfillTimeout+time.Duration(source.AccountCount)*backfillTimePerAccount)
}

func (r *Relay) backfillSeals(ctx context.Context, hostURL string) error {
	source, _ := r.engine.GetSource(hostURL)
	ctx, cancel := context.WithTimeout(ctx, computeBackfillTimeout(source))
	defer cancel()
	host := hostapi.NewClient(r.node.Network.HTTP(), hostURL)
	var foreignCount int64
	for cursor := ""; ; {
		page, err := host.ListSeals(ctx, netclient.Hostname(hostURL), cursor)
		if r.lacksSeals(hostURL, err) {
			return nil
		}
		if err == nil {
			err = r.storeListedSeals(hostURL, page.Seals, &foreignCount)
		}
		if cursor = page.Cursor; err != nil || cursor == "" {
			return err
		}
	}
}

// lacksSeals reports whether err, from a request for recovery data, shows that the host has none. A proxy in front of a
// host that has them may also answer 404.
func (r *Relay) lacksSeals(hostURL string, err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	source, _ := r.engine.GetSource(hostURL)
	return err != nil && source.IsStandard || isResponse && response.Status == http.StatusNotImplemented
}

func (r *Relay) storeListedSeals(hostURL string, seals []hostapi.ListedSeal, foreignCount *int64) error {
	source, _ := r.engine.GetSource(hostURL)
	hostID, copied := reposync.NewHostID(hostURL), make(map[string]receivedSeal)
	for _, listed := range seals {
		if _, err := ids.ParseDID(string(listed.DID)); err != nil || len(listed.Seal) > firehose.MaxSealSize {
			continue
		}
		head, err := r.storage.LoadHead(listed.DID)
		if err != nil {
			return err
		}
		if head.Host != hostID {
			if *foreignCount++; *foreignCount > foreignSealAllowance+source.AccountCount {
				return fmt.Errorf("%d seals are not of the host's %d known accounts", *foreignCount, source.AccountCount)
			}
		}
		copied[buildSealKey(hostURL, listed.DID)+backfilledSuffix] = receivedSeal{seals: [][]byte{listed.Seal}, isAdmitted: true}
	}
	return r.storage.seals.storeSeals(copied)
}
