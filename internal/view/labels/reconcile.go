package labels

import (
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/storage/store"
)

// The events that a labeler has discarded can include negations, which no replay brings back. So after such a
// gap, a node asks the labeler's queryLabels which of the stored takedowns still hold, and ends the others.

const (
	subjectsPerQuery = 20
	maxQueryPages    = 40
	// maxReconciliationStep bounds how long one step delays the stream.
	maxReconciliationStep    = 500 * time.Millisecond
	reconciliationTimeout    = 5 * time.Second
	reconciliationRetryDelay = time.Minute
)

// reconciliation is the progress of the comparison that streamState.GapTime requires. A restart repeats it.
type reconciliation struct {
	gapTime   int64
	nextKey   []byte
	retryTime time.Time
}

// reconcileTakedowns takes one step. It returns only errors of the table, because the stream must work without queryLabels.
func (l *labeler) reconcileTakedowns(ctx context.Context) error {
	gapTime := l.progress.Load().GapTime
	if gapTime != l.reconciliation.gapTime {
		l.reconciliation = reconciliation{gapTime: gapTime, nextKey: []byte(labelPrefix)}
	}
	if gapTime == 0 || !l.isComplete() || time.Now().Before(l.reconciliation.retryTime) {
		return nil
	}
	for start := time.Now(); time.Since(start) < maxReconciliationStep; {
		stored, nextKey, err := l.listTakedownsBefore(l.reconciliation.nextKey, gapTime)
		if err != nil {
			return err
		}
		negations, err := l.findLostNegations(ctx, stored)
		if err != nil {
			l.logger.Warn("takedowns were not compared with the labeler, which has discarded events", "error", err)
			l.reconciliation.retryTime = time.Now().Add(reconciliationRetryDelay)
			return nil
		}
		state := l.progress.Load().streamState
		if nextKey == nil {
			state.GapTime = 0
		}
		if err := l.applyLabels(negations, state); err != nil || nextKey == nil {
			return err
		}
		l.reconciliation.nextKey = nextKey
	}
	return nil
}

// listTakedownsBefore returns some active takedowns from the key start on, and the next key, which is nil at the end.
// It omits those that were created after gapTime, which the labeler's queries may not have yet.
func (l *labeler) listTakedownsBefore(start []byte, gapTime int64) (takedowns []label, next []byte, err error) {
	bounds, rowCount, now := store.PrefixBounds([]byte(labelPrefix)), 0, l.node.Now().UnixMicro()
	bounds.LowerBound = start
	err = store.Scan(l.db, bounds, func(key, value []byte) error {
		if rowCount++; rowCount > rowsPerScan || len(takedowns) == subjectsPerQuery {
			next = slices.Clone(key)
			return store.ErrStopScan
		}
		if stored := (label{value}); stored.isTakedown() && stored.isActive(now) && stored.getTime("cts") <= gapTime {
			takedowns = append(takedowns, label{slices.Clone(value)})
		}
		return nil
	})
	return takedowns, next, err
}

// findLostNegations returns a negation of each of takedowns that the labeler no longer has. Those are unsigned, and never served.
func (l *labeler) findLostNegations(ctx context.Context, takedowns []label) (negations []label, err error) {
	uris := make(map[string]bool)
	for _, takedown := range takedowns {
		uris[takedown.getURI()] = true
	}
	if len(uris) == 0 {
		return nil, nil
	}
	current, err := l.queryLabeler(ctx, slices.Sorted(maps.Keys(uris)))
	if err != nil {
		return nil, err
	}
	for _, takedown := range takedowns {
		uri, value := takedown.getURI(), takedown.Get("val").Text()
		if isInForce(current, uri, value) {
			continue
		}
		encoded, err := dagcbor.Marshal(map[string]any{"ver": 1, "src": string(l.did), "uri": uri, "val": value, "neg": true, "cts": takedown.Get("cts").Text()})
		if err != nil {
			return nil, err
		}
		negations = append(negations, label{encoded})
	}
	return negations, nil
}

// queriedLabel is an element of the output of queryLabels, which can include negations and what they have ended.
type queriedLabel struct {
	URI, Val string
	Neg      bool
	Cts      time.Time
}

func isInForce(labels []queriedLabel, uri, value string) bool {
	return slices.ContainsFunc(labels, func(applied queriedLabel) bool {
		return applied.URI == uri && applied.Val == value && !applied.Neg && !slices.ContainsFunc(labels, func(negation queriedLabel) bool {
			return negation.URI == uri && negation.Val == value && negation.Neg && negation.Cts.After(applied.Cts)
		})
	})
}

// queryLabeler returns all of the labeler's own labels of uris.
func (l *labeler) queryLabeler(ctx context.Context, uris []string) (labels []queriedLabel, err error) {
	ctx, cancel := activetime.WithTimeout(ctx, reconciliationTimeout)
	defer cancel()
	client := xrpc.Client{HTTP: l.node.Network.HTTP(), BaseURL: l.service.URL}
	params := url.Values{"uriPatterns": uris, "sources": {string(l.did)}, "limit": {"250"}}
	for range maxQueryPages {
		var page struct {
			Labels []queriedLabel
			Cursor string
		}
		if err := client.Query(ctx, "com.atproto.label.queryLabels", params, &page); err != nil {
			return nil, err
		} else if page.Labels == nil {
			return nil, errors.New("the output of queryLabels lacks the field \"labels\"")
		}
		if labels = append(labels, page.Labels...); page.Cursor == "" || page.Cursor == params.Get("cursor") || len(page.Labels) == 0 {
			return labels, nil
		}
		params.Set("cursor", page.Cursor)
	}
	return nil, errors.New("the output of queryLabels has too many pages")
}
