// Package labels follows the label streams of the labelers that a view's operator names, and gives
// reads the verified labels. Each node that answers reads keeps its own copy, with one store, cache
// and goroutine per labeler, so that no labeler delays another. See journal/decisions/labels.md.
//
// A Set is safe for concurrent use. A Selection belongs to one request.
package labels

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	// DefaultMaxBytes holds about ten million labels.
	DefaultMaxBytes = 4 << 30
	// maxStartDelay bounds how long a starting node waits for a labeler. Each label of a default one starts
	// that time again, within maxCatchUpDuration of the start.
	maxStartDelay      = 20 * time.Second
	maxCatchUpDuration = 5 * time.Minute
)

// Config names the labelers to follow.
type Config struct {
	// Labelers apply to the requests that ask for them.
	Labelers []ids.DID
	// DefaultLabelers also apply, with redaction, to a request without an AcceptHeader.
	DefaultLabelers []ids.DID
	// MaxBytes bounds the stored labels of each labeler. The default is DefaultMaxBytes.
	MaxBytes int64
}

// Set holds the labels of all labelers. The zero value has none. It implements daemon.Service.
type Set struct {
	labelers []*labeler // Sorted by DID.
	defaults []choice
	now      func() time.Time
	logger   *slog.Logger
	// forwarders is nil before ForwardTakedowns.
	forwarders atomic.Pointer[[]*forwarder]
}

// Open opens a store under node.DataDir for each labeler.
func Open(node *daemon.Node, resolver *identity.Resolver, config Config) (*Set, error) {
	s := &Set{now: node.Now, logger: node.Logger}
	dids := slices.Concat(config.Labelers, config.DefaultLabelers)
	slices.Sort(dids)
	for _, did := range slices.Compact(dids) {
		directory := node.FS.PathJoin(node.DataDir, "labels", url.QueryEscape(string(did)))
		table, err := openTable(store.Options{FS: node.FS, Dir: directory, Logger: node.Logger}, cmp.Or(config.MaxBytes, DefaultMaxBytes))
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		table.disk = node.Disk
		l := &labeler{
			table: table, did: did, node: node, logger: node.Logger.With("labeler", did),
			resolver: resolver, resolutions: rate.NewLimiter(rate.Every(minResolveInterval), 1), openedAt: time.Now(), isDefault: slices.Contains(config.DefaultLabelers, did),
		}
		l.startTimer = activetime.NewTimer(func() { l.isStarting.Store(false) })
		l.isStarting.Store(true)
		l.registerMetrics()
		if s.labelers = append(s.labelers, l); l.isDefault {
			s.defaults = append(s.defaults, choice{labeler: l, redacts: true})
			l.onStored = s.queueTakedowns
		}
	}
	return s, nil
}

func (l *labeler) registerMetrics() {
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"labeler": string(l.did)}, l.node.Metrics))
	l.connected = factory.NewGauge(prometheus.GaugeOpts{Name: "labels_connected", Help: "1 while the labeler's stream is open."})
	l.results = factory.NewCounterVec(prometheus.CounterOpts{Name: "labels_received_total", Help: "Labels received, by the result of their verification."}, []string{"result"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "labels_incomplete", Help: "1 before the first backfill has ended, at the size limit, and while a stream with a gap is read again."}, func() float64 {
		if l.isComplete() {
			return 0
		}
		return 1
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "labels_stored_bytes", Help: "Size of the labeler's labels, before compression."},
		func() float64 { return float64(l.progress.Load().ByteCount) })
}

func (s *Set) findLabeler(did ids.DID) *labeler {
	if index, isFound := slices.BinarySearchFunc(s.labelers, did, func(l *labeler, did ids.DID) int { return cmp.Compare(l.did, did) }); isFound {
		return s.labelers[index]
	}
	return nil
}

// Run implements daemon.Service.
func (s *Set) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for _, l := range s.labelers {
		tasks.Go(func() { l.run(ctx) })
	}
	<-ctx.Done()
	tasks.Wait()
	return nil
}

// Ready keeps readers from a node that is still receiving the labels that it missed. A node that
// lacks labels of a default labeler stays unready, because it would show what the others hide.
func (s *Set) Ready() error {
	for _, chosen := range s.defaults {
		if chosen.isFull.Load() {
			return fmt.Errorf("the labels of the default labeler %s have reached --labeler-bytes; raise that limit", chosen.did)
		} else if chosen.lacksSpace.Load() {
			return fmt.Errorf("the disk has no room for the new labels of the default labeler %s", chosen.did)
		} else if !chosen.isComplete() {
			return fmt.Errorf("this node has not received all labels of the default labeler %s", chosen.did)
		}
	}
	for _, l := range s.labelers {
		if l.isStarting.Load() {
			return fmt.Errorf("the labels of %s are being fetched", l.did)
		}
	}
	return nil
}

// Close implements daemon.Service.
func (s *Set) Close() (err error) {
	for _, l := range s.labelers {
		err = errors.Join(err, l.db.Close())
	}
	return err
}
