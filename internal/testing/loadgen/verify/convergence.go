package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// maxReportedDivergences bounds the repositories that a report names as not converged. All are counted.
const maxReportedDivergences = 5

// CheckConvergence checks, once the traffic has ended, that each host still has every acknowledged head and that
// the checked views reach exactly the host's head. It compares a sample of listings with the model, and records the
// final state of the sampled accounts. Contradictions are recorded as wrong answers; an error means that ctx ended first.
//
// A first pass asks once for each account, so that one node that lags or is lost does not keep the others from being checked.
func CheckConvergence(ctx context.Context, shared *session.Session) error {
	var mutex sync.Mutex // Protects the two slices.
	var unconverged []*repository
	var divergences []error
	err := shared.ForEachCheck(ctx, "checking repositories", shared.Population.OwnedCount(), func(ctx context.Context, index int) error {
		id := shared.Population.OwnedID(index)
		checked := &repository{Session: shared, id: id, did: shared.Population.DID(id), views: shared.SelectCheckedViews(id)}
		attemptCtx, cancel := context.WithTimeout(ctx, shared.Workload.RequestTimeout)
		defer cancel()
		if checked.compareHeads(attemptCtx) == nil {
			return checked.checkContent(ctx)
		}
		mutex.Lock()
		defer mutex.Unlock()
		unconverged = append(unconverged, checked)
		return nil
	})
	_ = shared.ForEach(context.WithoutCancel(ctx), "", len(unconverged), func(_ context.Context, index int) error {
		err := unconverged[index].waitForConvergence(ctx)
		if err != nil {
			shared.Recorder.Add("repositories_not_converged", 1)
			mutex.Lock()
			defer mutex.Unlock()
			divergences = append(divergences, err)
		}
		return nil
	})
	return errors.Join(append(divergences[:min(len(divergences), maxReportedDivergences)], err)...)
}

// CheckRemainingViews follows a successful CheckConvergence. Until the workload's time for it has passed, it compares
// further accounts in the views that CheckConvergence left out.
func CheckRemainingViews(ctx context.Context, shared *session.Session) error {
	deadline := time.Now().Add(shared.Workload.Checks.AllViewsTime)
	return shared.ForEach(ctx, "", shared.Population.OwnedCount(), func(ctx context.Context, index int) error {
		if !time.Now().Before(deadline) {
			return nil
		}
		id := shared.Population.OwnedID(index)
		checkedViews := shared.SelectCheckedViews(id)
		views := slices.DeleteFunc(slices.Clone(shared.Network.Views), func(view *transport.Service) bool { return slices.Contains(checkedViews, view) })
		if len(views) == 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, shared.Workload.RequestTimeout)
		defer cancel()
		checked := repository{Session: shared, id: id, did: shared.Population.DID(id), views: views}
		if err := session.Poll(ctx, func() error { return checked.compareHeads(ctx) }); err != nil {
			return err
		}
		shared.Recorder.Add("heads_compared", float64(len(views)))
		return nil
	})
}

func (r *repository) waitForConvergence(ctx context.Context) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%s differed or could not be read, and no time was left to ask again", r.did)
	}
	err := session.Poll(ctx, func() error { return r.compareHeads(ctx) })
	if err == nil {
		return r.checkContent(ctx)
	}
	r.recordFinalState(ctx) // The state is most useful to a checker when it did not converge.
	return err
}

// checkContent follows a successful compareHeads.
func (r *repository) checkContent(ctx context.Context) error {
	r.Recorder.Add("repositories_converged", 1)
	r.Recorder.Add("heads_compared", float64(len(r.views)))
	r.recordFinalState(ctx)
	return r.checkListing(ctx)
}

type repository struct {
	*session.Session
	id    population.ID
	did   string
	views []*transport.Service // In which the head is compared.
	head  history.Receipt      // On the host.
}

// compareHeads reads the host each time, because a write of unknown outcome may take effect late.
func (r *repository) compareHeads(ctx context.Context) (err error) {
	account := r.Population.Account(r.id)
	if head, isHostDestroyed := r.LastHeads.Load(r.id); isHostDestroyed {
		r.head = head.(history.Receipt)
	} else if account.Inactive() {
		status, err := r.GetHostingStatus(ctx, r.Host(r.id), r.id)
		if status.Active {
			r.Recorder.RecordWrongAnswer("%s serves %s, after it acknowledged an inactive status", r.Host(r.id).Name, r.did)
		}
		if err != nil || status.Active {
			return err
		}
	} else {
		var rev ids.TID
		if r.head, rev, err = r.GetLatestCommit(ctx, r.id); err != nil {
			return err
		}
		if rev < account.Head() {
			r.Recorder.RecordWrongAnswer("%s has %s at revision %v, after it acknowledged %v", r.Host(r.id).Name, r.did, rev, account.Head())
			return nil
		}
	}
	return session.ForEachView(slices.Concat(r.views, r.Network.PartialViews), func(view *transport.Service) error {
		status, err := r.GetRepoStatus(view, r.id)
		if r.mayBeUntracked(view, err) {
			return nil
		} else if err != nil {
			return err
		}
		if status.Active == account.Inactive() || status.Active && (status.Commit != r.head.CID || status.SyncState != "synchronized") {
			return fmt.Errorf("%s has %s at %+v, but its host has revision %s, commit %s and active=%t",
				view.Name, r.did, status, r.head.Rev, r.head.CID, !account.Inactive())
		}
		return nil
	})
}

// checkListing compares the records in one view, a different one for each account, with the model. The checked
// views have the same signed head by now.
func (r *repository) checkListing(ctx context.Context) error {
	account := r.Population.Account(r.id)
	if len(r.Network.Views) == 0 || !account.WasWritten() || account.Inactive() || !r.Population.IsInSample(r.id, r.Workload.Checks.ListingFraction) {
		return nil
	}
	view := r.views[int(r.id)/r.Population.Share.Count%len(r.views)]
	rev, records, err := ListRecords(ctx, view, r.did)
	if err != nil {
		return err
	}
	r.Recorder.Add("listings_checked", 1)
	r.Recorder.Add("records_checked", float64(len(records)))
	if err := CompareListing(r.Population, r.id, rev, records); err != nil {
		r.Recorder.RecordWrongAnswer("%s lists %s at revision %v: %v", view.Name, r.did, rev, err)
	}
	return nil
}

// CompareListing checks that records holds every record that must be in a repository at rev, and no other.
func CompareListing(model *population.Population, id population.ID, rev ids.TID, records []history.ListedRecord) error {
	listed := make(map[population.Key]bool, len(records))
	for _, record := range records {
		key, valid := population.ParsePath(record.Path)
		if !valid || model.GetPresence(id, key, rev) == population.Absent {
			return fmt.Errorf("%s is listed, but was deleted or never written", record.Path)
		}
		if key != population.ProfileKey && key.Kind() == population.Post && !key.IsBulk() && model.RefPost(id, key).CID.String() != record.CID {
			return fmt.Errorf("%s has the CID %s, which is not that of the written record", record.Path, record.CID)
		}
		listed[key] = true
	}
	for _, key := range model.ListAllPresent(id, rev) {
		if !listed[key] {
			return fmt.Errorf("the acknowledged record %v is missing", key)
		}
	}
	return nil
}

// ListRecords returns all records of a repository in a view. It starts again if the revision changes between pages.
func ListRecords(ctx context.Context, view *transport.Service, did string) (rev ids.TID, records []history.ListedRecord, err error) {
	for cursor := ""; ; {
		exchange := transport.Query("social.mumble.view.listRecords").Param("did", did).Param("limit", "1000")
		if cursor != "" {
			exchange.Param("cursor", cursor)
		}
		var page struct {
			Rev     ids.TID
			Cursor  string
			Records []history.ListedRecord
		}
		if err := view.Call(ctx, exchange, &page); err != nil {
			return 0, nil, err
		}
		if cursor != "" && page.Rev != rev {
			cursor, records = "", nil
			continue
		}
		rev, cursor, records = page.Rev, page.Cursor, append(records, page.Records...)
		if cursor == "" {
			return rev, records, nil
		}
	}
}

func (r *repository) recordFinalState(ctx context.Context) {
	if !r.IsRecorded(r.id) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*r.Workload.RequestTimeout)
	defer cancel()
	err := cmp.Or(r.recordIdentity(ctx), r.recordExport(ctx),
		session.ForEachView(slices.Concat(r.Network.Views, r.Network.PartialViews), func(view *transport.Service) error { return r.recordListing(ctx, view) }))
	if err != nil {
		r.Recorder.RecordProblem("the history lacks the final state of %s: %v", r.did, err)
	}
}

func (r *repository) recordIdentity(ctx context.Context) error {
	var auditLog json.RawMessage
	if err := r.Network.Directory.Call(ctx, transport.Get("/"+r.did+"/log/audit"), &auditLog); err != nil {
		return err
	}
	r.History.Record(history.Event{FinalIdentity: &history.FinalIdentity{DID: r.did, AuditLog: auditLog}})
	return nil
}

// RecordLastState keeps what CheckConvergence needs of an active account whose host is about to be destroyed.
func RecordLastState(ctx context.Context, shared *session.Session, id population.ID) (err error) {
	r := &repository{Session: shared, id: id, did: shared.Population.DID(id)}
	if r.head, _, err = r.GetLatestCommit(ctx, id); err == nil && r.IsRecorded(id) {
		err = r.recordExport(ctx)
	}
	if err == nil {
		r.LastHeads.Store(id, r.head)
	}
	return err
}

func (r *repository) recordExport(ctx context.Context) error {
	if _, isRecorded := r.LastHeads.Load(r.id); isRecorded {
		return nil
	}
	export := &history.FinalExport{Time: history.Now(), DID: r.did, Node: r.Host(r.id).Members[0].Name}
	status, err := r.GetHostingStatus(ctx, r.Host(r.id), r.id)
	if err != nil {
		return err
	}
	if export.Active = status.Active; export.Active {
		exchange := transport.Query("com.atproto.sync.getRepo").Param("did", r.did)
		defer exchange.Release()
		if r.Host(r.id).DoPersistently(ctx, exchange); !exchange.OK() {
			return exchange.Failure()
		}
		export.Node, export.Head, export.CAR = exchange.Member.Name, r.head, exchange.Body()
	}
	r.History.Record(history.Event{FinalExport: export})
	return nil
}

func (r *repository) recordListing(ctx context.Context, view *transport.Service) error {
	listing := &history.FinalListing{Time: history.Now(), DID: r.did, Node: view.Name}
	if err := view.Call(ctx, r.NewGetRepoStatus(r.id), &listing.Status); isUntracked(view, err) {
		listing.IsUntracked = true
	} else if err != nil {
		return err
	} else if !r.Population.Account(r.id).Inactive() {
		rev, records, err := ListRecords(ctx, view, r.did)
		if err != nil {
			return err
		}
		listing.Rev, listing.Records = rev.String(), records
	}
	r.History.Record(history.Event{FinalListing: listing})
	return nil
}
