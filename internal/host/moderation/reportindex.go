package moderation

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/host/state"
)

var subjectSeed = maphash.MakeSeed()

// reportIndex has a superset of the open reports of each subject and of each account, so that a takedown reads only those.
// It is complete for the term in which it was loaded: only that term's leader, which is this process, stores reports, and it
// adds each one first. The zero value is empty.
type reportIndex struct {
	// loadMutex guards loadedTermID, and is held during a load.
	loadMutex    sync.Mutex
	loadedTermID int64

	mutex        sync.Mutex
	idsBySubject map[uint64][]int64 // By the hash of a subject or of its account. Each slice ascends.
	prunedAt     time.Time
}

func (x *reportIndex) addReport(report Report) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.idsBySubject == nil {
		x.idsBySubject = make(map[uint64][]int64)
	}
	subject := report.FormatSubject()
	for _, name := range []string{subject, GetAccount(subject)} {
		hash := maphash.String(subjectSeed, name)
		if index, exists := slices.BinarySearch(x.idsBySubject[hash], report.ID); !exists {
			x.idsBySubject[hash] = slices.Insert(x.idsBySubject[hash], index, report.ID)
		}
	}
	if report.CreatedAt.Sub(x.prunedAt) > 24*time.Hour {
		x.prunedAt = report.CreatedAt
		oldestID := x.prunedAt.Add(-ReportRetention).UnixMicro()
		for hash, reportIDs := range x.idsBySubject {
			expiredCount, _ := slices.BinarySearch(reportIDs, oldestID)
			if x.idsBySubject[hash] = reportIDs[expiredCount:]; expiredCount == len(reportIDs) {
				delete(x.idsBySubject, hash)
			}
		}
	}
}

// findReportIDs returns, in ascending order, a superset of the open reports about subjects and the accounts among them.
// It must run on the leader.
func (s service) findReportIDs(ctx context.Context, subjects map[string]bool) (reportIDs []int64, _ error) {
	if err := s.loadReportIndex(ctx); err != nil {
		return nil, err
	}
	x := s.reportIndex
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for subject := range subjects {
		reportIDs = append(reportIDs, x.idsBySubject[maphash.String(subjectSeed, subject)]...)
	}
	slices.Sort(reportIDs)
	return slices.Compact(reportIDs), nil
}

// loadReportIndex adds the reports of earlier terms, once in each term. It outlives a request that times out, whose repetition
// then finds it done.
func (s service) loadReportIndex(ctx context.Context) error {
	x := s.reportIndex
	x.loadMutex.Lock()
	defer x.loadMutex.Unlock()
	termID := s.Store.GetTermID()
	for after := ""; x.loadedTermID != termID; {
		page, err := state.ListExpiring[Report](s.Store, openReportKind, after, maxListLimit, s.Committer.Clock.Now())
		select {
		case <-s.Stopping:
			err = cmp.Or(err, ctx.Err())
		default:
		}
		if err != nil {
			return err
		}
		for _, report := range page {
			after = formatReportID(report.ID)
			x.addReport(report)
		}
		if len(page) == 0 {
			x.loadedTermID = termID
		}
	}
	return nil
}
