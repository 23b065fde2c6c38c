// Package moderation serves the operator's selection of accounts, takedowns and deletions, and the reports that users send to the operator.
// Handlers run concurrently, and those that write run on the leader.
package moderation

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

// MaxTakedownBytes bounds the paths and CIDs that are taken down in one account, which is about 350 posts.
const MaxTakedownBytes = 12 << 10

const maxRefBytes = 200

// Actions in the audit log.
const (
	actionTakedown  = "takedown"
	actionReinstate = "reinstate"
)

type service struct {
	*backend.Backend
	reportIndex *reportIndex
}

// Register adds the package's routes.
func Register(b *backend.Backend) {
	s := service{b, new(reportIndex)}
	b.Admin.Procedure("com.atproto.admin.updateSubjectStatus", administration.RoleModerator, s.updateSubjectStatus)
	b.Admin.Query("com.atproto.admin.getSubjectStatus", administration.RoleViewer, s.getSubjectStatus)
	b.Admin.Query(MethodListAccounts, administration.RoleViewer, s.listAccounts)
	s.registerBatches()
	s.registerReports()
}

// target is a subject that has been found.
type target struct {
	subject hostapi.Subject
	account *state.Repo
	// item is an element of state.Details.Takedowns, or empty for the account itself.
	item string
}

func (s service) findTarget(subject hostapi.Subject) (t target, err error) {
	identifier := subject.DID
	switch subject.Type = cmp.Or(subject.Type, hostapi.RepoSubjectType); subject.Type {
	case hostapi.RepoSubjectType:
	case hostapi.RecordSubjectType:
		if identifier, t.item, _ = strings.Cut(strings.TrimPrefix(subject.URI, "at://"), "/"); ids.ValidatePath(t.item) != nil {
			return t, xrpc.InvalidRequest("uri=%.1000q is not of the form at://DID/COLLECTION/KEY", subject.URI)
		}
	case hostapi.BlobSubjectType:
		blob, err := cid.Parse(subject.CID)
		if err != nil {
			return t, xrpc.InvalidRequest("the CID of the blob: %v", err)
		}
		t.item = blob.String()
	default:
		return t, xrpc.InvalidRequest("the subject has the unknown $type %.100q", subject.Type)
	}
	if t.account, err = s.Store.FindRepo(identifier); err != nil {
		return t, err
	}
	if subject.Type != hostapi.RecordSubjectType {
		t.subject = hostapi.Subject{Type: subject.Type, DID: string(t.account.DID), CID: t.item}
		return t, nil
	}
	t.subject = hostapi.Subject{Type: subject.Type, URI: "at://" + string(t.account.DID) + "/" + t.item}
	record, err := contents.ReadRecord(s.Store.Group.Reader(), t.account.Storage, t.item)
	if record.CID.Defined() {
		t.subject.CID = record.CID.String()
	}
	return t, err
}

func (s service) writeStatus(w http.ResponseWriter, t target) error {
	details, err := s.Store.ReadDetails(t.account.DID)
	if err != nil {
		return err
	}
	if t.item == "" {
		return xrpc.WriteJSON(w, hostapi.SubjectStatus{
			Subject: t.subject, Takedown: &hostapi.StatusFlag{Applied: t.account.Takendown, Ref: details.TakedownRef},
			Deactivated: &hostapi.StatusFlag{Applied: t.account.IsDeactivated()},
		})
	}
	return xrpc.WriteJSON(w, hostapi.SubjectStatus{Subject: t.subject, Takedown: &hostapi.StatusFlag{Applied: details.IsTakendown(t.item)}})
}

func (s service) getSubjectStatus(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	subject := hostapi.Subject{DID: query.Get("did"), URI: query.Get("uri"), CID: query.Get("blob")}
	if query.Has("blob") {
		subject.Type = hostapi.BlobSubjectType
	} else if query.Has("uri") {
		subject.Type = hostapi.RecordSubjectType
	}
	t, err := s.findTarget(subject)
	if err != nil {
		return err
	}
	return s.writeStatus(w, t)
}

func (s service) updateSubjectStatus(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.SubjectStatus
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	t, err := s.findTarget(input.Subject)
	takedown := cmp.Or(input.Takedown, new(hostapi.StatusFlag))
	if err := cmp.Or(err, checkRef(takedown.Ref)); err != nil {
		return err
	}
	if input.Deactivated != nil && !input.Deactivated.Applied { // It can publish an account that its owner has hidden.
		if err := administration.RequireRole(r, administration.RoleAdmin, "activating an account"); err != nil {
			return err
		}
	}
	subject := formatSubject(t.subject)
	t.account, err = s.Mutate(mutation.ByCaller(r, t.account.DID), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err != nil {
			return err
		}
		if isRestriction(input) {
			change.Durability = state.AppliedFirst
		}
		recordFlag(r, change, subject, input.Takedown, actionTakedown, actionReinstate)
		recordFlag(r, change, subject, input.Deactivated, "deactivate", "activate")
		if t.item == "" {
			change.IsDeactivation = input.Deactivated != nil && input.Deactivated.Applied
			return s.updateAccountStatus(change, input)
		}
		if input.Takedown == nil || input.Deactivated != nil {
			return xrpc.InvalidRequest("a record or a blob takes only takedown")
		}
		return cmp.Or(s.Store.RequireFormat(state.Format3, "the takedown of a record or blob"), updateTakedowns(details, t, input.Takedown.Applied))
	})
	if err == nil && takedown.Applied {
		_, err = s.closeReports(r, map[string]bool{subject: true}, Batch{Ref: takedown.Ref})
	}
	if err != nil {
		return err
	}
	return s.writeStatus(w, t)
}

func checkRef(ref string) error {
	if len(ref) > maxRefBytes {
		return xrpc.InvalidRequest("ref has %d bytes; the limit is %d", len(ref), maxRefBytes)
	}
	return nil
}

// recordFlag adds the assignment of flag, unless that is nil, to the audit log.
func recordFlag(r *http.Request, change *commit.Change, subject string, flag *hostapi.StatusFlag, setAction, clearAction string) {
	if flag == nil {
		return
	}
	entry := administration.Entry{Action: clearAction, Subject: subject, Ref: flag.Ref}
	if flag.Applied {
		entry.Action = setAction
	}
	administration.Record(r, change.Command, entry)
}

// setAccountTakedown keeps the reference of an earlier takedown, so that reversing a purge leaves that account taken down.
func (s service) setAccountTakedown(change *commit.Change, isApplied bool, ref string) error {
	details, err := change.EditDetails()
	if err != nil || change.Account.Takendown == isApplied {
		return err
	}
	if change.Account.Takendown, details.TakedownRef = isApplied, ""; isApplied && s.Store.HasFormat(state.Format5) {
		details.TakedownRef = ref
	}
	return nil
}

// isRestriction reports whether input makes nothing visible.
func isRestriction(input hostapi.SubjectStatus) bool {
	return (input.Takedown == nil || input.Takedown.Applied) && (input.Deactivated == nil || input.Deactivated.Applied)
}

func (s service) updateAccountStatus(change *commit.Change, input hostapi.SubjectStatus) error {
	if input.Takedown != nil {
		// A decision about this account alone replaces a purge's, so that reversing the purge leaves it taken down.
		change.Account.Takendown = change.Account.Takendown && !input.Takedown.Applied
		if err := s.setAccountTakedown(change, input.Takedown.Applied, input.Takedown.Ref); err != nil {
			return err
		}
	}
	account := change.Account
	if input.Deactivated == nil {
		return nil
	}
	if input.Deactivated.Applied {
		return account.Apply(handover.Deactivated{})
	}
	if account.IsFenced() || account.RevisionFloor != 0 {
		return xrpc.InvalidRequest("%s is moving or has an import, so only its owner can activate it", account.DID)
	}
	return account.Apply(handover.Reactivated{})
}

func updateTakedowns(details *state.Details, t target, isApplied bool) error {
	index, wasApplied := slices.BinarySearch(details.Takedowns, t.item)
	switch {
	case isApplied == wasApplied:
	case wasApplied:
		details.Takedowns = slices.Delete(details.Takedowns, index, index+1)
	case t.subject.CID == "":
		return xrpc.NewError(http.StatusBadRequest, "RecordNotFound", "there is no record %s", t.subject.URI)
	case len(strings.Join(details.Takedowns, `","`))+len(t.item) > MaxTakedownBytes:
		return xrpc.InvalidRequest("%s has %d takedowns, which is the limit; take down the account instead", t.account.DID, len(details.Takedowns))
	default:
		details.Takedowns = slices.Insert(details.Takedowns, index, t.item)
	}
	return nil
}
