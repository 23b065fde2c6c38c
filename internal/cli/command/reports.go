package command

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/host/moderation"
)

// maxPrintedReports bounds the reports that are shown for each subject, unless --subject is set.
const maxPrintedReports = 3

func newReportsCommand() *cli.Command {
	return &cli.Command{
		Name: "reports", Usage: "list the open reports that users have sent to a host, by subject", Action: withAdminClient(0, listReports),
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "subject", Usage: "show every report about `DID|HANDLE|AT-URI`"},
			&cli.BoolFlag{Name: "closed", Usage: "list the closed reports instead"},
		},
	}
}

// resolveSubject replaces a handle by its DID.
func resolveSubject(ctx context.Context, client xrpc.Client, text string) (string, error) {
	text = strings.TrimSpace(text)
	if rest, isURI := strings.CutPrefix(text, "at://"); isURI {
		authority, _, _ := strings.Cut(rest, "/")
		did, err := resolveSubject(ctx, client, authority)
		return "at://" + did + rest[len(authority):], err
	}
	if text == "" || strings.Contains(text, ":") {
		return text, nil
	}
	var resolved struct{ DID string }
	err := client.Query(ctx, "com.atproto.identity.resolveHandle", url.Values{"handle": {text}}, &resolved)
	return resolved.DID, err
}

func listReports(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	subject, err := resolveSubject(ctx, client, command.String("subject"))
	if err != nil {
		return err
	}
	reports := []moderation.Report{}
	for page := (moderation.ReportPage{Cursor: "0"}); page.Cursor != ""; {
		params := url.Values{"cursor": {page.Cursor}, "closed": {strconv.FormatBool(command.Bool("closed"))}}
		page = moderation.ReportPage{}
		if err := client.Query(ctx, moderation.MethodListReports, params, &page); err != nil {
			return err
		}
		reports = append(reports, slices.DeleteFunc(page.Reports, func(report moderation.Report) bool { return !isAboutSubject(report.FormatSubject(), subject) })...)
	}
	limit, placeholder := maxPrintedReports, "No open reports."
	if subject != "" {
		limit = len(reports)
	}
	if command.Bool("closed") {
		placeholder = "No closed reports."
	}
	return printResult(command, reports, "%s", cmp.Or(formatReports(reports, limit), placeholder))
}

// formatReports shows the last limit reports of each subject, and the subjects with the most reporters first.
func formatReports(reports []moderation.Report, limit int) string {
	type reportGroup struct {
		subject   string
		reports   []moderation.Report
		reporters map[string]bool
	}
	var groups []*reportGroup
	bySubject := make(map[string]*reportGroup)
	for _, report := range reports {
		subject := report.FormatSubject()
		if bySubject[subject] == nil {
			bySubject[subject] = &reportGroup{subject: subject, reporters: make(map[string]bool)}
			groups = append(groups, bySubject[subject])
		}
		group := bySubject[subject]
		group.reports, group.reporters[string(report.ReportedBy)] = append(group.reports, report), true
	}
	slices.SortStableFunc(groups, func(a, b *reportGroup) int { return len(b.reporters) - len(a.reporters) })
	var lines []string
	for _, group := range groups {
		lines = append(lines, fmt.Sprintf("%s  %d reports by %d accounts", terminal.EscapeLine(group.subject), len(group.reports), len(group.reporters)))
		for _, report := range group.reports[max(0, len(group.reports)-limit):] {
			lines = append(lines, fmt.Sprintf("  %d  %s  by %s  %q %q", report.ID, report.CreatedAt.Format(time.RFC3339), report.ReportedBy, report.ReasonType, report.Reason))
		}
	}
	return strings.Join(lines, "\n")
}

func resolveReport(ctx context.Context, command *cli.Command, client xrpc.Client) (err error) {
	var resolution moderation.Resolution
	if resolution.ID, err = strconv.ParseInt(command.Args().First(), 10, 64); err != nil {
		resolution.ID = 0
		if resolution.Subject, err = resolveSubject(ctx, client, command.Args().First()); err != nil {
			return err
		}
	}
	if resolution.Subject == "" {
		if err := client.Procedure(ctx, moderation.MethodResolveReport, resolution, nil); err != nil {
			return err
		}
		return printResult(command, resolution, "Resolved report %d.", resolution.ID)
	}
	if err := client.Procedure(ctx, moderation.MethodResolveReport, resolution, &resolution); err != nil {
		return err
	}
	return printResult(command, resolution, "Closed %d reports about %s.", resolution.ClosedReportCount, resolution.Subject)
}
