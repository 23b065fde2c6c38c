package logarchive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// A snapshot has the events of the last one or two periods of this many polls, for subscribers that were slightly behind.
	recentEventPollCount = 10
	// maxSnapshotRetryPolls bounds the delay after a failed snapshot.
	maxSnapshotRetryPolls = 600
)

// uploadSnapshot stores the leader's state, which is at or beyond end. No manifest lists it yet.
func (u *Uploader) uploadSnapshot(ctx context.Context, number uint64, end Position, afterSeq int64, paced pacer) (Snapshot, error) {
	var size byteCounter
	snapshot := Snapshot{Position: end, Number: number, Name: formatName(snapshotPrefix, number) + "-" + rand.Text()}
	reader, writer := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		var err error
		snapshot.ID, snapshot.TakenAt, err = u.source.WriteSnapshot(ctx, io.MultiWriter(writer, &size, paced), afterSeq)
		writer.CloseWithError(err)
	}()
	err := u.archive.WriteStream(ctx, snapshot.Name, objectstore.SizedReader{Reader: reader, ExpectedBytes: u.snapshotBytes.Load()})
	reader.Close()
	<-written
	u.snapshotBytes.Store(max(u.snapshotBytes.Load(), int64(size)))
	snapshot.SizeBytes, snapshot.HasEarlierData = int64(size), snapshot.ID != end.ID && end.ID.Index > 0 || afterSeq != math.MaxInt64
	return snapshot, err
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// addSnapshot uploads a snapshot and lists it. With startsTimeline, the log continues from it and not from end.
func (u *Uploader) addSnapshot(ctx context.Context, manifest *Manifest, end Position, afterSeq int64, startsTimeline bool) (Manifest, error) {
	lastTimeline := manifest.getLastTimeline().Number
	u.snapshotBytes.Store(max(u.snapshotBytes.Load(), manifest.getLastSnapshot().SizeBytes))
	var paced pacer
	if !startsTimeline {
		paced = newSnapshotPacer(ctx, manifest.getLastSnapshot().SizeBytes)
	}
	snapshot, err := u.uploadSnapshot(ctx, manifest.getLastSnapshot().Number+1, end, afterSeq, paced)
	if snapshot.Timeline = lastTimeline; startsTimeline {
		snapshot.Timeline++
	} else if err == nil {
		err = u.progress.Wait(ctx, snapshot.ID.Index)
	}
	if err != nil {
		return Manifest{}, errors.Join(err, u.deleteSnapshot(ctx, snapshot))
	}
	var updated Manifest
	err = u.retryRequest(ctx, func() (err error) {
		updated, err = u.UpdateManifest(ctx, func(stored *Manifest) error {
			switch last := stored.getLastSnapshot(); {
			case last.Name == snapshot.Name:
				return nil
			case stored.Incarnation != manifest.Incarnation || stored.getLastTimeline().Number != lastTimeline ||
				last.Number >= snapshot.Number || last.Segment > snapshot.Segment:
				return ErrChanged
			case startsTimeline:
				stored.Timelines = append(stored.Timelines, Timeline{Number: snapshot.Timeline, Start: snapshot.Position, StartedAt: snapshot.TakenAt})
			}
			stored.Snapshots = append(stored.Snapshots, snapshot)
			return nil
		})
		return err
	})
	if err == nil {
		u.logger.Info("archived a snapshot", "index", snapshot.ID.Index, "sizeBytes", snapshot.SizeBytes)
	}
	return updated, err
}

func (u *Uploader) deleteSnapshot(ctx context.Context, snapshot Snapshot) error {
	ctx, cancel := u.withTimeout(ctx)
	defer cancel()
	return u.archive.DeleteObject(ctx, snapshot.Name)
}

// Register uploads the first snapshot, and then creates the record, so that a service with a record can be restored.
// It does nothing if the record exists. With mayReplace, it accepts a log whose record is gone.
func (u *Uploader) Register(ctx context.Context, origin string, mayReplace bool) error {
	if _, err := u.source.SyncRecord(ctx); !errors.Is(err, archive.ErrNotFound) {
		return err
	}
	nextSegment, err := u.findNextSegment(ctx, 1)
	if err != nil {
		return err
	}
	if nextSegment > 1 && !mayReplace {
		return errors.New("the archive has a log of this service, but its record is missing; put the record back, or use another --archive")
	}
	if err := u.archive.CheckStore(ctx); err != nil { // No data goes to a store that cannot hold the record.
		return err
	}
	snapshot, err := u.uploadSnapshot(ctx, 1, Position{Segment: nextSegment}, math.MaxInt64, pacer{})
	if snapshot.Timeline = 1; err != nil {
		return err
	}
	leader := u.source.Describe()
	created := Manifest{
		ServiceID: leader.ServiceID, Incarnation: leader.Incarnation, Origin: origin, IsReplacement: mayReplace, Snapshots: []Snapshot{snapshot},
		Timelines: []Timeline{{Number: 1, Start: snapshot.Position, StartedAt: snapshot.TakenAt}},
	}
	if err := created.Reconcile(&leader); err != nil || !leader.IsLeader {
		return errors.Join(err, ErrChanged)
	}
	err = u.retryRequest(ctx, func() error {
		ctx, cancel := u.withTimeout(ctx)
		defer cancel()
		_, err := u.archive.UpdateRecord(ctx, func(record *archive.Record) error {
			if _, err := decodeManifest(record); !errors.Is(err, archive.ErrNotFound) {
				return err
			}
			return created.encode(record)
		})
		return err
	})
	if err == nil {
		_, err = u.source.SyncRecord(ctx) // Another service may have registered first.
	}
	return err
}

// maintainSnapshots takes the snapshots that are due, and deletes what retention no longer needs.
func (u *Uploader) maintainSnapshots(ctx context.Context) error {
	defer u.snapshotsFailingSince.Store(nil) // The next leader reports its own attempts.
	var manifest *Manifest
	hasGarbage := true
	olderSeq := u.source.Describe().NextSeq - 1
	newerSeq := olderSeq
	for pollCount, retryPoll, retryDelay := 1, 0, 1; syncutil.Sleep(ctx, u.options.PollInterval, nil) == nil; pollCount++ {
		lastSeq := u.source.Describe().NextSeq - 1
		if pollCount%recentEventPollCount == 0 {
			olderSeq, newerSeq = newerSeq, lastSeq
		}
		known, end := u.getPosition()
		if known == nil || pollCount < retryPoll || u.progress.GetFailure() != nil {
			continue
		}
		if manifest == nil || known.getLastSnapshot().Number > manifest.getLastSnapshot().Number {
			manifest = known
		}
		afterSeq := olderSeq
		if afterSeq == lastSeq {
			afterSeq = math.MaxInt64
		}
		updated, err := u.updateSnapshots(ctx, *manifest, end, afterSeq, &hasGarbage)
		if err == nil {
			manifest, retryDelay = &updated, 1
			u.snapshotsFailingSince.Store(nil)
		} else if ctx.Err() == nil {
			u.snapshotsFailingSince.CompareAndSwap(nil, new(time.Now()))
			u.logger.Warn("a snapshot or the deletion of old objects in the archive failed, and will be repeated", "error", err)
			retryPoll, retryDelay = pollCount+retryDelay, min(2*retryDelay, maxSnapshotRetryPolls)
			if updated, err = u.ReadManifest(ctx); err == nil && updated.Incarnation == manifest.Incarnation {
				manifest, hasGarbage = &updated, true
			}
		}
	}
	return nil
}

// GetSnapshotFailureDuration returns for how long this leader has failed to take a due snapshot or to delete expired
// objects, or 0.
func (l *Log) GetSnapshotFailureDuration() time.Duration {
	if since := l.snapshotsFailingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// updateSnapshots sends no request while nothing is due.
func (u *Uploader) updateSnapshots(ctx context.Context, manifest Manifest, end Position, afterSeq int64, hasGarbage *bool) (_ Manifest, err error) {
	if len(manifest.ListSnapshots(time.Time{})) == 0 { // uploadLog replaces it.
		return manifest, nil
	}
	if manifest.isSnapshotDue(end, u.now(), u.options) {
		if manifest, err = u.addSnapshot(ctx, &manifest, end, afterSeq, false); err != nil {
			return Manifest{}, fmt.Errorf("take a snapshot: %w", err)
		}
		*hasGarbage = true
	}
	if incarnation := manifest.Incarnation; manifest.applyRetention(u.now(), u.options.Retention) {
		*hasGarbage = true
		manifest, err = u.UpdateManifest(ctx, func(stored *Manifest) error {
			if stored.Incarnation != incarnation {
				return ErrChanged
			}
			stored.applyRetention(u.now(), u.options.Retention)
			return nil
		})
	}
	if err == nil && *hasGarbage {
		err = u.deleteGarbage(ctx, &manifest)
		*hasGarbage = err != nil
	}
	return manifest, err
}
