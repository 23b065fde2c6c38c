package moderation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
)

// The operator's methods.
const (
	MethodListReports   = "social.mumble.admin.listReports"
	MethodResolveReport = "social.mumble.admin.resolveReport"
)

// Limits of reports.
const (
	ReportRetention    = 180 * 24 * time.Hour
	maxReasonBytes     = 20_000
	maxReasonTypeBytes = 400
	maxSubjectBytes    = 2048
	maxListLimit       = 100
)

// The kinds of the expiring rows of reports.
const (
	openReportKind   = "report"
	closedReportKind = "closed-report"
)

// Report is the input and the output of com.atproto.moderation.createReport.
type Report struct {
	ID         int64           `json:"id"`
	ReasonType string          `json:"reasonType"`
	Reason     string          `json:"reason,omitempty"`
	Subject    json.RawMessage `json:"subject"` // An open union.
	ReportedBy ids.DID         `json:"reportedBy"`
	CreatedAt  time.Time       `json:"createdAt"`
}

// ReportPage is the output of MethodListReports.
type ReportPage struct {
	Reports []Report `json:"reports"`
	Cursor  string   `json:"cursor,omitempty"`
}

func formatReportID(id int64) string { return fmt.Sprintf("%019d", id) }

func (s service) registerReports() {
	storeReport := s.Store.ServeUpdate(s.Authenticate(s.createReport))
	s.Router.Procedure("com.atproto.moderation.createReport", func(w http.ResponseWriter, r *http.Request) error {
		if r.Header.Get("Atproto-Proxy") != "" { // The user has chosen a labeler.
			return s.Proxy(w, r)
		}
		return storeReport(w, r)
	})
	s.Admin.Query(MethodListReports, administration.RoleViewer, s.listReports)
	s.Admin.Procedure(MethodResolveReport, administration.RoleModerator, s.resolveReport)
}

func checkReport(report Report) error {
	if report.ReasonType == "" || len(report.ReasonType) > maxReasonTypeBytes || len(report.Reason) > maxReasonBytes {
		return xrpc.InvalidRequest("reasonType must have from 1 to %d bytes, and reason at most %d", maxReasonTypeBytes, maxReasonBytes)
	}
	var subject hostapi.Subject
	err := json.Unmarshal(report.Subject, &subject)
	switch {
	case err != nil || subject.Type == "" || len(report.Subject) > maxSubjectBytes:
		return xrpc.InvalidRequest("subject must be an object with a $type, of at most %d bytes", maxSubjectBytes)
	case subject.Type == hostapi.RepoSubjectType:
		_, err = ids.ParseDID(subject.DID)
	case subject.Type == hostapi.RecordSubjectType:
		_, err = syntax.ParseATURI(subject.URI)
	}
	if err != nil {
		return xrpc.InvalidRequest("subject: %v", err)
	}
	return nil
}

// replaceHandle returns subject with the DID in its URI, if that has the handle of an account of this host. Takedowns
// name their subject by its DID, and the handle can pass to another account.
func (s service) replaceHandle(subject json.RawMessage) json.RawMessage {
	var fields map[string]any
	_ = json.Unmarshal(subject, &fields) // checkReport has decoded it.
	uri, _ := fields["uri"].(string)
	authority := GetAccount(uri)
	account, err := s.Store.FindRepo(authority)
	if err != nil || fields["$type"] != hostapi.RecordSubjectType || authority == string(account.DID) {
		return subject
	}
	fields["uri"] = strings.Replace(uri, "at://"+authority, "at://"+string(account.DID), 1)
	replaced, _ := json.Marshal(fields) // It was decoded from JSON.
	return replaced
}

func (s service) createReport(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var report Report
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &report); err != nil {
		return err
	}
	if err := cmp.Or(s.CheckStillAuthorized(r, account, s.Store.GetRepo(account.DID)), checkReport(report)); err != nil {
		return err
	}
	if err := s.Limits.Reports.Take(string(account.DID), 1); err != nil {
		return err
	}
	report.Subject = s.replaceHandle(report.Subject)
	now := s.Committer.Clock.NewRecordKey().Time().UTC()
	report.ID, report.ReportedBy, report.CreatedAt = now.UnixMicro(), account.DID, now
	key := state.ExpiringKey(openReportKind, formatReportID(report.ID))
	var command state.Command
	command.Require(key, nil)
	if err := command.SetExpiring(key, now.Add(ReportRetention), report); err != nil {
		return err
	}
	s.reportIndex.addReport(report)
	if err := s.Store.Execute(r.Context(), &command); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, report)
}

func (s service) listReports(w http.ResponseWriter, r *http.Request) error {
	limit, err := xrpc.ParseLimit(r.URL.Query(), maxListLimit, maxListLimit)
	if err != nil {
		return err
	}
	afterID, err := xrpc.ParseInteger("cursor", r.URL.Query().Get("cursor"), 0, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	kind := openReportKind
	if r.URL.Query().Get("closed") == "true" {
		kind = closedReportKind
	}
	var page ReportPage
	if page.Reports, err = state.ListExpiring[Report](s.Store, kind, formatReportID(afterID), limit, s.Committer.Clock.Now()); err != nil {
		return err
	}
	if len(page.Reports) == limit {
		page.Cursor = fmt.Sprint(page.Reports[limit-1].ID)
	}
	return xrpc.WriteJSON(w, page)
}
