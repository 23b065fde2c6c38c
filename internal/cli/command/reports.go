package command

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/moderation"
)

func listReports(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	reports := []moderation.Report{}
	for page := (moderation.ReportPage{Cursor: "0"}); page.Cursor != ""; {
		params := url.Values{"cursor": {page.Cursor}}
		page = moderation.ReportPage{}
		if err := client.Query(ctx, moderation.MethodListReports, params, &page); err != nil {
			return err
		}
		reports = append(reports, page.Reports...)
	}
	var lines []string
	for _, report := range reports {
		lines = append(lines, fmt.Sprintf("%d  %s  by %s\n  subject: %s\n  reason: %q %q",
			report.ID, report.CreatedAt.Format(time.RFC3339), report.ReportedBy, report.Subject, report.ReasonType, report.Reason))
	}
	return printResult(command, reports, "%s", cmp.Or(strings.Join(lines, "\n"), "No open reports."))
}

func resolveReport(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	id, err := strconv.ParseInt(command.Args().First(), 10, 64)
	if err != nil {
		return newUsageError("ID=%q is not a number from `mumble admin reports`", command.Args().First())
	}
	input := map[string]int64{"id": id}
	if err := client.Procedure(ctx, moderation.MethodResolveReport, input, nil); err != nil {
		return err
	}
	return printResult(command, input, "Resolved report %d.", id)
}
