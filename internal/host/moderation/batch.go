package moderation

import (
	"net/http"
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
}

// BatchOutput is the output of the methods above.
type BatchOutput struct {
	// Results are in the order of Batch.Accounts.
	Results           []Result `json:"results"`
	ClosedReportCount int      `json:"closedReportCount"`
}

// Result is the outcome for one account.
type Result struct {
	DID ids.DID `json:"did,omitempty"`
	// IsChanged is false if the account already had the requested status.
	IsChanged bool   `json:"changed"`
	Error     string `json:"error,omitempty"`
	// IsTransient marks an Error that a repeated request can resolve. The change may have taken effect.
	IsTransient bool `json:"transient,omitempty"`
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

func (s service) newBatchHandler(action batchAction) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		var batch Batch
		if err := xrpc.ReadJSON(r, maxBatchBytes, &batch); err != nil {
			return err
		}
		if len(batch.Accounts) == 0 || len(batch.Accounts) > MaxBatchSize {
			return xrpc.InvalidRequest("accounts has %d elements, expected 1 to %d", len(batch.Accounts), MaxBatchSize)
		}
		if err := checkRef(batch.Ref); err != nil {
			return err
		}
		if err := s.Store.RequireFormat(state.Format5, "a change of several accounts"); err != nil {
			return err
		}
		output, failures := BatchOutput{Results: make([]Result, len(batch.Accounts))}, make([]error, len(batch.Accounts))
		var changes sync.WaitGroup // Concurrent commands share their fsyncs and their uploads to the archive.
		for index, identifier := range batch.Accounts {
			changes.Go(func() { output.Results[index], failures[index] = s.changeAccount(r, action, batch, identifier) })
		}
		changes.Wait()
		// A request that is overtaken repeatedly reserves its account, so an account cannot evade a batch of its own.
		if len(failures) == 1 && failures[0] != nil && isTransient(failures[0]) {
			return failures[0]
		}
		// Until a term has an event, only a request with a ticket is not overtaken, so a new request would fail again.
		if index := slices.IndexFunc(failures, replication.IsOvertaken); index >= 0 && replication.GetTicket(r) == "" && !hasChange(output.Results, failures) {
			return failures[index]
		}
		completed := make(map[string]bool)
		for index, failure := range failures {
			if result := &output.Results[index]; failure == nil {
				completed[string(result.DID)] = true
			} else {
				result.IsChanged, result.Error, result.IsTransient = false, xrpc.ToError(failure).Message, isTransient(failure)
			}
		}
		if action.closesReports {
			var err error
			if output.ClosedReportCount, err = s.closeReports(r, completed, batch.Ref, batch.IsDryRun); err != nil {
				return err
			}
		}
		return xrpc.WriteJSON(w, output)
	}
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

func (s service) changeAccount(r *http.Request, action batchAction, batch Batch, identifier string) (Result, error) {
	account, err := s.Store.FindRepo(identifier)
	if err != nil {
		return Result{}, err
	}
	result := Result{DID: account.DID, IsChanged: !account.IsDeleted() && !action.isInEffect(account)}
	if account.IsDeleted() && !action.isInEffect(account) {
		return result, state.NewRepoNotFound(identifier)
	}
	if batch.IsDryRun || account.IsDeleted() {
		return result, nil
	}
	// A change without an effect is executed too: it overtakes earlier requests, and waits until the archive has the status.
	_, err = s.Mutate(mutation.ByCaller(r, account.DID), func(change *commit.Change) error {
		change.IsAssignment = true
		if result.IsChanged = !action.isInEffect(change.Current); result.IsChanged {
			administration.Record(r, change.Command, administration.Entry{Action: action.name, Subject: string(change.DID), Ref: batch.Ref})
		}
		return action.apply(change, batch.Ref)
	})
	return result, err
}
