package eventlog

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// seqStep makes the sequence numbers of test events sparse.
const seqStep = 3

func newEvent(seq int64) Event {
	random := rand.New(rand.NewPCG(uint64(seq), 0))
	payload := make([]byte, random.IntN(3000))
	for index := range payload {
		payload[index] = byte(random.Uint32())
	}
	return Event{Seq: seq, Tag: uint16(seq % 1024), Payload: payload}
}

func isExpectedEvent(event Event, seq int64) bool {
	expected := newEvent(seq)
	return event.Seq == seq && event.Tag == expected.Tag && bytes.Equal(event.Payload, expected.Payload)
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t testing.TB, options Options) *Log {
	t.Helper()
	log, err := Open(options)
	requireNoError(t, err)
	t.Cleanup(func() { log.Close() })
	return log
}

func newOptions(fs vfs.FS) Options {
	return Options{FS: fs, Dir: "/data/log", SegmentBytes: 40 << 10, TailBytes: 16 << 10}
}

func commitEvents(log *Log, count int) error {
	for range count {
		if err := log.Append(newEvent(log.AppendedSeq() + seqStep)); err != nil {
			return err
		}
	}
	return log.Commit()
}

// checkEvents reads every retained event and requires the sequence that commitEvents writes.
func checkEvents(t testing.TB, log *Log) {
	t.Helper()
	cursor := log.NewCursor(log.TrimmedSeq())
	for seq := cursor.Seq(); seq < log.LastSeq(); {
		events, err := cursor.Poll(10_000)
		requireNoError(t, err)
		for _, event := range events {
			if seq += seqStep; !isExpectedEvent(event, seq) {
				t.Fatalf("event with seq=%d differs from the expected event with seq=%d", event.Seq, seq)
			}
		}
	}
}

func TestReadFindsEveryEventBeforeAndAfterReopen(t *testing.T) {
	options := newOptions(vfs.NewMem())
	for round := int64(1); round <= 3; round++ {
		log := openLog(t, options)
		requireNoError(t, commitEvents(log, 100))
		if expected := round * 100 * seqStep; log.LastSeq() != expected {
			t.Fatalf("LastSeq() = %d, expected %d", log.LastSeq(), expected)
		}
		for seq := int64(-1); seq <= log.LastSeq()+1; seq++ {
			event, err := log.Read(seq)
			if seq > 0 && seq%seqStep == 0 {
				if err != nil || !isExpectedEvent(event, seq) {
					t.Fatalf("Read(%d) = seq %d, error %v", seq, event.Seq, err)
				}
			} else if !errors.Is(err, ErrNotFound) {
				t.Fatalf("Read(%d) error = %v, expected ErrNotFound", seq, err)
			}
		}
		requireNoError(t, log.Close())
	}
}

func TestInvalidEventRejectsWholeAppend(t *testing.T) {
	log := openLog(t, newOptions(vfs.NewMem()))
	oversized := make([]byte, MaxPayloadBytes+1)
	for _, invalid := range []Event{{Seq: 5}, {Seq: 6, Payload: oversized}} {
		if err := log.Append(Event{Seq: 5}, invalid); err == nil || log.AppendedSeq() != 0 {
			t.Fatalf("Append error = %v, AppendedSeq() = %d, expected a rejection", err, log.AppendedSeq())
		}
	}
	requireNoError(t, validateEvents([]Event{{Seq: 1, Payload: oversized[1:]}}, 0))
}

func TestCursorSeesOnlyPublishedEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openLog(t, newOptions(vfs.NewMem()))
		requireNoError(t, log.Append(newEvent(1), newEvent(2)))
		requireNoError(t, log.Sync())
		cursor := log.NewCursor(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := cursor.Next(ctx, 1<<20); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Next error = %v, expected a timeout", err)
		}
		time.AfterFunc(time.Second, func() { log.Publish(1) })
		if events, err := cursor.Next(t.Context(), 1<<20); err != nil || len(events) != 1 {
			t.Fatalf("Next = %d events, error %v, expected 1 event", len(events), err)
		}
		time.AfterFunc(time.Second, func() { log.Close() })
		if _, err := cursor.Next(t.Context(), 1<<20); !errors.Is(err, ErrClosed) {
			t.Fatalf("Next error = %v, expected ErrClosed", err)
		}
	})
}

func TestConcurrentCursorsReceiveEveryEventInOrder(t *testing.T) {
	const eventCount = 2000
	log := openLog(t, newOptions(vfs.NewMem()))
	tasks, ctx := errgroup.WithContext(t.Context())
	for _, maxBytes := range []int{1, 5000, 1 << 20} {
		tasks.Go(func() error {
			cursor := log.NewCursor(0)
			for seq := int64(0); seq < eventCount*seqStep; {
				events, err := cursor.Next(ctx, maxBytes)
				if err != nil {
					return err
				}
				for _, event := range events {
					if seq += seqStep; !isExpectedEvent(event, seq) {
						return errors.New("cursor returned an unexpected event")
					}
				}
			}
			return nil
		})
	}
	tasks.Go(func() (err error) {
		for err == nil && log.LastSeq() < eventCount*seqStep {
			err = log.Commit()
		}
		return err
	})
	for index := range int64(eventCount) {
		requireNoError(t, log.Append(newEvent((index+1)*seqStep)))
	}
	requireNoError(t, tasks.Wait())
}

func TestRetentionByBytes(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Dir: "log", RetentionBytes: 100 << 10}
	log := openLog(t, options)
	for range 100 {
		requireNoError(t, commitEvents(log, 5))
	}
	if size := log.SizeBytes(); size < options.RetentionBytes || size > options.RetentionBytes*5/4 {
		t.Fatalf("SizeBytes() = %d with RetentionBytes = %d", size, options.RetentionBytes)
	}
	trimmedSeq := log.TrimmedSeq()
	requireNoError(t, log.Close())
	log = openLog(t, options)
	if _, err := log.NewCursor(trimmedSeq - 1).Poll(1); !errors.Is(err, ErrTrimmed) || log.TrimmedSeq() != trimmedSeq {
		t.Fatalf("Poll error = %v, TrimmedSeq() = %d, expected ErrTrimmed and %d", err, log.TrimmedSeq(), trimmedSeq)
	}
	checkEvents(t, log)
}

func TestRetentionByAgeKeepsLastSeq(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{FS: vfs.NewMem(), Dir: "log", RetentionAge: time.Hour}
		log := openLog(t, options)
		requireNoError(t, commitEvents(log, 10))
		for minute := 1; minute <= 70; minute++ {
			time.Sleep(time.Minute)
			requireNoError(t, log.Sync())
			if minute <= 60 && log.TrimmedSeq() != 0 {
				t.Fatalf("events were removed after %d minutes", minute)
			}
		}
		requireNoError(t, log.Close())
		if log = openLog(t, options); log.TrimmedSeq() != 10*seqStep || log.LastSeq() != 10*seqStep {
			t.Fatalf("TrimmedSeq() = %d, LastSeq() = %d, expected %d", log.TrimmedSeq(), log.LastSeq(), 10*seqStep)
		}
	})
}

func TestEventsAreExpiringAfterHalfOfTheRetentionAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := openLog(t, Options{FS: vfs.NewMem(), Dir: "log", RetentionAge: time.Hour})
		requireNoError(t, commitEvents(log, 10))
		for minute := 1; minute <= 60; minute++ {
			time.Sleep(time.Minute)
			requireNoError(t, log.Sync())
			if seq := log.GetExpiringSeq(); minute <= 30 && seq != 0 || minute >= 40 && seq != 10*seqStep || log.TrimmedSeq() != 0 {
				t.Fatalf("GetExpiringSeq() = %d, TrimmedSeq() = %d after %d minutes", seq, log.TrimmedSeq(), minute)
			}
		}
	})
}

func TestFilesAreOwnerOnly(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "log")
	requireNoError(t, commitEvents(openLog(t, Options{Dir: directory}), 1))
	requireNoError(t, filepath.Walk(directory, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}
