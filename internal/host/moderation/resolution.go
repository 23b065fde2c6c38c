package moderation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
)

// maxClosedReportsPerCommand keeps a command with the largest reports below 5 MiB.
const maxClosedReportsPerCommand = 32

// FormatSubject returns the URI of a record, the DID of an account, the DID and CID of a blob, and otherwise the JSON.
func (report Report) FormatSubject() string {
	var subject hostapi.Subject
	_ = json.Unmarshal(report.Subject, &subject) // checkReport has decoded it.
	return cmp.Or(formatSubject(subject), string(report.Subject))
}

func formatSubject(subject hostapi.Subject) string {
	switch subject.Type {
	case hostapi.RepoSubjectType:
		return subject.DID
	case hostapi.RecordSubjectType:
		return subject.URI
	case hostapi.BlobSubjectType:
		return subject.DID + "/" + subject.CID
	}
	return ""
}

// GetAccount returns the DID in a result of Report.FormatSubject.
func GetAccount(subject string) string {
	account, _, _ := strings.Cut(strings.TrimPrefix(subject, "at://"), "/")
	return account
}

// closeReports closes the open reports about subjects, and about the records and blobs of the accounts among them.
// A closed report stays as evidence until it expires. It uses the Ref, IsDryRun and RunID of batch.
func (s service) closeReports(r *http.Request, subjects map[string]bool, batch Batch) (closedCount int, _ error) {
	earlier, err := s.readReceipt(batch.RunID, reportsReceiptName)
	if err != nil {
		return 0, err
	}
	var commands []*state.Command
	reportIDs, err := s.findReportIDs(r.Context(), subjects)
	if err != nil {
		return 0, err
	}
	for _, id := range reportIDs {
		var report Report
		_, isOpen, err := s.Store.ReadExpiring(state.ExpiringKey(openReportKind, formatReportID(id)), s.Committer.Clock.Now(), &report)
		if err = cmp.Or(err, r.Context().Err()); err != nil {
			return 0, err
		}
		if subject := report.FormatSubject(); !isOpen || !subjects[subject] && !subjects[GetAccount(subject)] {
			continue
		}
		if closedCount%maxClosedReportsPerCommand == 0 {
			commands = append(commands, &state.Command{Durability: state.AppliedFirst})
		}
		closedCount++
		if err := closeReport(r, commands[len(commands)-1], report, batch.Ref); err != nil {
			return 0, err
		}
	}
	if batch.IsDryRun || closedCount == 0 {
		return closedCount, nil
	}
	for index, command := range commands {
		total := receipt{ReportCount: earlier.ReportCount + min((index+1)*maxClosedReportsPerCommand, closedCount)}
		if err := s.storeReceipt(command, batch.RunID, reportsReceiptName, total); err != nil {
			return 0, err
		}
		if err := s.Store.ApplyCommand(r.Context(), command); err != nil {
			return 0, err
		}
	}
	return closedCount, s.Store.WaitUntilDurable(r.Context(), commands[len(commands)-1])
}

func closeReport(r *http.Request, command *state.Command, report Report, ref string) error {
	name := formatReportID(report.ID)
	command.Delete(state.ExpiringKey(openReportKind, name))
	administration.Record(r, command, administration.Entry{Action: "close-report", Subject: report.FormatSubject(), Ref: ref, Detail: fmt.Sprint(report.ID)})
	return command.SetExpiring(state.ExpiringKey(closedReportKind, name), time.UnixMicro(report.ID).Add(ReportRetention), report)
}

// Resolution is the input of MethodResolveReport, which has one of ID and Subject, and its output.
type Resolution struct {
	ID int64 `json:"id,omitempty"`
	// Subject is a result of Report.FormatSubject.
	Subject           string `json:"subject,omitempty"`
	ClosedReportCount int    `json:"closedReportCount,omitempty"`
}

// resolveReport deletes the report with an ID, open or closed, or closes all about a subject.
func (s service) resolveReport(w http.ResponseWriter, r *http.Request) (err error) {
	var input Resolution
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.Subject == "" {
		err = s.deleteReport(r, input.ID)
	} else if input.ID != 0 {
		err = xrpc.InvalidRequest("the input has both id and subject")
	} else if input.ClosedReportCount, err = s.closeReports(r, map[string]bool{input.Subject: true}, Batch{}); err == nil && input.ClosedReportCount == 0 {
		err = xrpc.NewError(http.StatusBadRequest, "ReportNotFound", "there is no open report about subject=%.300q", input.Subject)
	}
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, input)
}

func (s service) deleteReport(r *http.Request, id int64) error {
	for _, kind := range []string{openReportKind, closedReportKind} {
		var report Report
		row, found, err := s.Store.ReadExpiring(state.ExpiringKey(kind, formatReportID(id)), s.Committer.Clock.Now(), &report)
		if err != nil {
			return err
		}
		if found {
			var command state.Command
			command.Delete(row.Key)
			administration.Record(r, &command, administration.Entry{Action: "delete-report", Subject: report.FormatSubject(), Detail: fmt.Sprint(id)})
			return s.Store.Execute(r.Context(), &command)
		}
	}
	return xrpc.NewError(http.StatusBadRequest, "ReportNotFound", "there is no report with id=%d", id)
}
