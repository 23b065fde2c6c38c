package moderation

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

// The methods that change a Batch of accounts. Each is idempotent, and changes each account atomically and on its own.
const (
	MethodTakeDownAccounts  = "social.mumble.admin.takeDownAccounts"
	MethodReinstateAccounts = "social.mumble.admin.reinstateAccounts"
	MethodDeleteAccounts    = "social.mumble.admin.deleteAccounts"
)

// MaxBatchSize is the number of accounts in one Batch.
const MaxBatchSize = 1000

const maxBatchBytes = MaxBatchSize << 10

// Batch is the input of the methods above.
type Batch struct {
	// Accounts are DIDs or handles.
	Accounts []string `json:"accounts"`
	// Ref is stored with each takedown and each entry of the audit log.
	Ref string `json:"ref,omitempty"`
	// IsDryRun only reports which accounts would change.
	IsDryRun bool `json:"dryRun,omitempty"`
	// Selection is a query string of MethodListAccounts. An account changes only if it matches at that moment.
	Selection string `json:"selection,omitempty"`
	// RunID is a random text that all batches of one purge share, and that makes a repeated one return the same results.
	RunID string `json:"runId,omitempty"`
}

// BatchOutput is the output of the methods above.
type BatchOutput struct {
	// Results are in the order of Batch.Accounts.
	Results           []Result `json:"results"`
	ClosedReportCount int      `json:"closedReportCount"`
	// RunClosedReportCount includes the earlier batches with Batch.RunID.
	RunClosedReportCount int `json:"runClosedReportCount,omitempty"`
}

// Result is the outcome for one account.
type Result struct {
	DID ids.DID `json:"did,omitempty"`
	// IsChanged is false if the account already had the requested status.
	IsChanged bool `json:"changed"`
	// IsSkipped marks an account that no longer matches Batch.Selection.
	IsSkipped bool   `json:"skipped,omitempty"`
	Error     string `json:"error,omitempty"`
	// IsTransient marks an Error that a repeated request can resolve. The change may have taken effect.
	IsTransient bool `json:"transient,omitempty"`
	// IsUnarchived marks a transient Error of an account that has the requested status, which the archive may lack.
	IsUnarchived bool `json:"unarchived,omitempty"`
}

// batchAction is what a method does to each account.
type batchAction struct {
	name          string // In the audit log.
	isInEffect    func(*state.Repo) bool
	apply         func(change *commit.Change, ref string) error
	closesReports bool
}

func (s service) registerBatches() {
	s.Admin.Procedure(MethodTakeDownAccounts, administration.RoleModerator, s.newBatchHandler(batchAction{
		name: actionTakedown, closesReports: true,
		isInEffect: func(account *state.Repo) bool { return account.Takendown },
		apply: func(change *commit.Change, ref string) error {
			change.Durability = state.AppliedFirst
			return s.setAccountTakedown(change, true, ref)
		},
	}))
	s.Admin.Procedure(MethodReinstateAccounts, administration.RoleModerator, s.newBatchHandler(batchAction{
		name:       actionReinstate,
		isInEffect: func(account *state.Repo) bool { return !account.Takendown },
		apply:      func(change *commit.Change, _ string) error { return s.setAccountTakedown(change, false, "") },
	}))
	s.Admin.Procedure(MethodDeleteAccounts, administration.RoleAdmin, s.newBatchHandler(batchAction{
		name: "delete-account", closesReports: true,
		isInEffect: (*state.Repo).IsDeleted,
		apply:      func(change *commit.Change, _ string) error { return s.DeleteAccount(change) },
	}))
}

func readBatch(r *http.Request) (batch Batch, selected selection, _ error) {
	if err := xrpc.ReadJSON(r, maxBatchBytes, &batch); err != nil {
		return batch, selected, err
	}
	if len(batch.Accounts) == 0 || len(batch.Accounts) > MaxBatchSize {
		return batch, selected, xrpc.InvalidRequest("accounts has %d elements, expected 1 to %d", len(batch.Accounts), MaxBatchSize)
	}
	query, err := url.ParseQuery(batch.Selection)
	if err != nil {
		return batch, selected, xrpc.InvalidRequest("selection is not a query string: %v", err)
	}
	selected, err = parseSelection(query)
	return batch, selected, cmp.Or(err, checkRef(batch.Ref))
}

func (s service) newBatchHandler(action batchAction) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		batch, selected, err := readBatch(r)
		if err := cmp.Or(err, s.Store.RequireFormat(state.Format5, "a change of several accounts")); err != nil {
			return err
		}
		output, failures := BatchOutput{Results: make([]Result, len(batch.Accounts))}, make([]error, len(batch.Accounts))
		var changes sync.WaitGroup // Concurrent commands share their fsyncs and their uploads to the archive.
		for index, identifier := range batch.Accounts {
			changes.Go(func() {
				output.Results[index], failures[index] = s.changeAccountOnce(r, action, batch, selected, identifier)
			})
		}
		changes.Wait()
		if slices.ContainsFunc(failures, state.IsConflict) {
			if err := s.Admin.CheckToken(r); err != nil {
				return err
			}
		}
		// A request that is overtaken repeatedly reserves its account, so an account cannot evade a batch of its own.
		if len(failures) == 1 && failures[0] != nil && isTransient(failures[0]) && !isUnarchived(failures[0]) {
			return failures[0]
		}
		// Until a term has an event, only a request with a ticket is not overtaken, so a new request would fail again.
		if index := slices.IndexFunc(failures, replication.IsOvertaken); index >= 0 && replication.GetTicket(r) == "" && !hasChange(output.Results, failures) {
			return failures[index]
		}
		var closingError error
		if action.closesReports {
			if closingError = s.closeBatchReports(r, batch, &output, failures); closingError != nil && !isUnarchived(closingError) {
				return closingError
			}
		}
		for index, failure := range failures {
			if result := &output.Results[index]; failure != nil || closingError != nil && !result.IsSkipped {
				failure = cmp.Or(failure, closingError)
				result.Error, result.IsTransient, result.IsUnarchived = xrpc.ToError(failure).Message, isTransient(failure), isUnarchived(failure)
				result.IsChanged = result.IsChanged && result.IsUnarchived
			}
		}
		return xrpc.WriteJSON(w, output)
	}
}

// closeBatchReports closes the reports about the accounts that have the requested status, and counts them in output.
func (s service) closeBatchReports(r *http.Request, batch Batch, output *BatchOutput, failures []error) error {
	completed := make(map[string]bool)
	for index, result := range output.Results {
		if !result.IsSkipped && (failures[index] == nil || isUnarchived(failures[index])) {
			completed[string(result.DID)] = true
		}
	}
	closedCount, closingError := s.closeReports(r, completed, batch)
	total, err := s.readReceipt(batch.RunID, reportsReceiptName)
	output.ClosedReportCount, output.RunClosedReportCount = closedCount, total.ReportCount
	return cmp.Or(err, closingError)
}

// hasChange reports whether an account was changed, or may have been. A repeated request would not report that.
func hasChange(results []Result, failures []error) bool {
	for index, result := range results {
		if result.IsChanged && !replication.IsOvertaken(failures[index]) {
			return true
		}
	}
	return false
}

func isTransient(err error) bool { return xrpc.ToError(err).Status >= http.StatusInternalServerError }

func isUnarchived(err error) bool { return errors.Is(err, replication.ErrNotArchived) }

// errNoChange ends a change that has a receipt, or whose account no longer matches the selection.
var errNoChange = errors.New("the account needs no change")

// changeAccountOnce is changeAccount, except that it reports an earlier change by the same run.
func (s service) changeAccountOnce(r *http.Request, action batchAction, batch Batch, selected selection, identifier string) (Result, error) {
	result, failure := s.changeAccount(r, action, batch, selected, identifier)
	if result.IsChanged && (failure == nil || isUnarchived(failure)) {
		return result, failure
	}
	earlier, err := s.readReceipt(batch.RunID, identifier)
	if err != nil || earlier.DID == "" {
		return result, cmp.Or(err, failure)
	}
	return Result{DID: earlier.DID, IsChanged: true}, s.Store.WaitUntilDurable(r.Context(), &state.Command{Durability: state.AppliedFirst})
}

func (s service) changeAccount(r *http.Request, action batchAction, batch Batch, selected selection, identifier string) (Result, error) {
	account, err := s.Store.FindRepo(identifier)
	if err != nil {
		return Result{}, err
	}
	result := Result{DID: account.DID}
	if account.IsDeleted() && !action.isInEffect(account) {
		return result, state.NewRepoNotFound(identifier)
	}
	if account.IsDeleted() {
		return result, nil
	}
	decide := func(current *state.Repo) error {
		if action.isInEffect(current) {
			return nil
		}
		match, err := s.describeMatch(selected, current)
		result.IsChanged, result.IsSkipped = match != nil, match == nil && err == nil
		return err
	}
	if batch.IsDryRun {
		err = decide(account)
		return result, err
	}
	// A change without an effect is executed too: it overtakes earlier requests, and waits until the archive has the status.
	// The command requires the version of change.Current, so the account still matches when it is applied.
	_, err = s.Mutate(mutation.ByCaller(r, account.DID), func(change *commit.Change) error {
		if earlier, err := s.readReceipt(batch.RunID, identifier); err != nil || earlier.DID != "" {
			return cmp.Or(err, errNoChange)
		}
		if err := decide(change.Current); err != nil || result.IsSkipped {
			return cmp.Or(err, errNoChange)
		}
		change.IsAssignment = true
		if err := action.apply(change, batch.Ref); err != nil || !result.IsChanged {
			return err
		}
		administration.Record(r, change.Command, administration.Entry{Action: action.name, Subject: string(change.DID), Ref: batch.Ref})
		return s.storeReceipt(change.Command, batch.RunID, identifier, receipt{DID: change.DID})
	})
	if errors.Is(err, errNoChange) {
		err = nil
	}
	return result, err
}
