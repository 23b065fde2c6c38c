package identity

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/syncutil"
)

// A replica can read another copy of the log before the directory. Each operation is validated as usual, and each page
// against its checkpoint. A directory without checkpoints cannot prove that nothing is omitted, so its pages are sampled.
// See journal/decisions/directory-copy-from-a-relay.md.

const (
	maxBootstrapFailures = 5
	bootstrapRetryDelay  = 2 * time.Second
	maxLineBytes         = 1 << 20
)

var (
	errCopyDiffers  = errors.New("the copy of --directory-bootstrap differs from the directory")
	errUnsignedCopy = errors.New("a copy without the directory's checkpoints can only be trusted, which needs --standard-directory")
)

// bootstrapFrom merges what it can of Options.Bootstrap. It returns false if the replica must not be used any further.
func (m *Replica) bootstrapFrom(ctx context.Context, location string) bool {
	var err error
	switch {
	case location == "":
	case strings.Contains(location, "://"):
		err = m.readBootstrapServer(ctx, location)
	case m.standard == nil:
		err = errUnsignedCopy
	default:
		err = m.readBootstrapFile(ctx, location)
	}
	if errors.Is(err, errCopyDiffers) { // Its earlier pages are merged, and may be wrong too.
		m.reportStorageError(errors.Join(setJSON(m.database.pebble, prefixRejectedCopy, err.Error()), m.database.sync(), m.database.checkRejectedCopy()))
		return false
	}
	if err != nil && ctx.Err() == nil {
		m.logger.Warn("the bootstrap copy is unusable from here on; reading the directory instead", "seq", m.Seq(), "error", err)
	}
	return true
}

// checkRejectedCopy fails if the replica has merged pages of a copy that was later found to differ from the directory.
func (d *database) checkRejectedCopy() error {
	var reason string
	if err := d.readJSON(prefixRejectedCopy, &reason); err != nil || reason == "" {
		return err
	}
	return fmt.Errorf("%s; start this node with an empty data directory and another copy", reason)
}

func (m *Replica) readBootstrapServer(ctx context.Context, url string) error {
	if m.standard == nil {
		if hasBacklog, err := m.mergeFirstPage(ctx); !hasBacklog {
			return err
		}
	}
	m.network.Trust(url)
	client := plc.Client{HTTP: m.network.HTTP(), BaseURL: url}
	copySource, samplePage := newSource("bootstrap", client.Export, m.metrics, minBacklogTimeout, maxBacklogTimeout), m.newPageSampler()
	for failureCount, mergedSeq := 0, m.Seq(); ; {
		err := m.mergePages(ctx, func(ctx context.Context, from anchor) (logPage, error) {
			page, err := copySource.readPage(ctx, from, plc.ExportRequest{Count: m.selectCopyPageCount()})
			if err == nil {
				err = samplePage(ctx, from, page)
			}
			return page, err
		})
		if _, isBehind := errors.AsType[*shortLogError](err); err == nil || isBehind {
			return nil
		}
		if failureCount++; m.Seq() > mergedSeq {
			failureCount, mergedSeq = 1, m.Seq()
		}
		if errors.Is(err, ErrDiverged) || errors.Is(err, errCopyDiffers) || failureCount == maxBootstrapFailures || syncutil.Sleep(ctx, max(bootstrapRetryDelay, getRetryAfter(err)), nil) != nil {
			return err
		}
	}
}

// mergeFirstPage reads the directory, which alone can name the key of its checkpoints. It reports whether a copy is of use.
func (m *Replica) mergeFirstPage(ctx context.Context) (hasBacklog bool, _ error) {
	for {
		page, err := m.mergeNextPage(ctx, m.upstream.backlog)
		switch {
		case err == nil && !page.reachesHead && !page.checkpoint.Defined():
			return false, errUnsignedCopy
		case err == nil || m.Seq() > 0: // The ordinary reads know more ways to a directory that is down.
			return err == nil && !page.reachesHead, nil
		}
		if m.recordFailedRead(ctx, m.barrier.beginRead(), err); syncutil.Sleep(ctx, copyRetryDelay, nil) != nil {
			return false, ctx.Err()
		}
	}
}

// selectCopyPageCount allows for the pages of a signed copy, which end only at a checkpoint.
func (m *Replica) selectCopyPageCount() int {
	if m.database.getTree().Checkpoint.Defined() {
		return plc.MaxSlotExportCount
	}
	return plc.MaxExportCount
}

// newPageSampler returns a function that compares a copy's page after from with the directory's, at times that the copy
// cannot predict and with about a third of the request budget. It does nothing for a replica that requires checkpoints.
func (m *Replica) newPageSampler() func(ctx context.Context, from anchor, page logPage) error {
	if m.standard == nil {
		return func(context.Context, anchor, logPage) error { return nil }
	}
	interval := m.standard.getPollInterval()
	dueAt := time.Now().Add(interval + rand.N(interval))
	return func(ctx context.Context, from anchor, page logPage) error {
		if time.Now().Before(dueAt) || !m.standard.limiter.Allow() {
			return nil
		}
		original, err := m.upstream.backlog.readPage(ctx, from, plc.ExportRequest{Count: plc.MaxExportCount})
		dueAt = time.Now().Add(max(interval+rand.N(interval), getRetryAfter(err)))
		count := min(len(page.entries), len(original.entries))
		isEqual := func(a, b logEntry) bool { return a.getAnchor() == b.getAnchor() }
		if errors.Is(err, ErrDiverged) || err == nil && !slices.EqualFunc(page.entries[:count], original.entries[:count], isEqual) {
			return fmt.Errorf("%w in the page from seq %d", errCopyDiffers, from.Seq)
		}
		return nil
	}
}

func (m *Replica) readBootstrapFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxLineBytes)
	var lines [][]byte
	for scanner.Scan() && ctx.Err() == nil {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			lines = append(lines, bytes.Clone(line))
		}
		if len(lines) == plc.MaxSlotExportCount {
			if _, err := m.mergeLines(ctx, lines); err != nil {
				return err
			}
			lines = lines[len(lines)-1:]
		}
	}
	_, err = m.mergeLines(ctx, lines)
	return errors.Join(scanner.Err(), err)
}
