package command

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/purge"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/moderation"
)

func newAuditLogCommand() *cli.Command {
	return &cli.Command{
		Name: "audit-log", Usage: "list the changes by a host's operators, with one line for each purge", Action: withAdminClient(0, listAuditLog),
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "since", Usage: "start at `TIME`, such as 2026-01-31 or 48h (ago)"},
			&cli.StringFlag{Name: "operator", Usage: "only the changes with the token `NAME`"},
			&cli.StringFlag{Name: "subject", Usage: "only the changes of `DID|HANDLE|AT-URI`"},
		},
	}
}

func listAuditLog(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	params, entries := url.Values{}, []administration.Entry{}
	if command.IsSet("since") {
		since, err := parsePastTime(command, "since")
		if err != nil {
			return err
		}
		params.Set("since", since.Format(time.RFC3339Nano))
	}
	subject, err := resolveSubject(ctx, client, command.String("subject"))
	if err != nil {
		return err
	}
	for {
		var page administration.AuditPage
		if err := client.Query(ctx, administration.MethodListAuditLog, params, &page); err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if operator := command.String("operator"); (operator == "" || operator == entry.Operator) && isAboutSubject(entry.Subject, subject) {
				entries = append(entries, entry)
			}
		}
		if params.Set("cursor", page.Cursor); page.Cursor == "" {
			return printResult(command, entries, "%s", formatAuditLog(entries))
		}
	}
}

// isAboutSubject reports whether actual is expected or belongs to that account. An empty expected matches everything.
func isAboutSubject(actual, expected string) bool {
	return expected == "" || actual == expected || moderation.GetAccount(actual) == expected
}

// formatAuditLog merges the entries that differ only in their subject and time, if they have a reference. It merges
// none into a row that precedes another entry of its subject, so the last row about a subject is its last change.
func formatAuditLog(entries []administration.Entry) string {
	const subjectColumn, detailColumn = 3, 4
	type mergedRow struct{ index, entryCount int }
	rows, merged := [][]string{{"TIME", "OPERATOR", "ACTION", "SUBJECT", "DETAIL", "REF", "REASON"}}, make(map[administration.Entry]*mergedRow)
	lastRowIndexes := make(map[string]int) // By subject.
	for _, entry := range entries {
		key := administration.Entry{Operator: entry.Operator, Action: entry.Action, Ref: entry.Ref, Reason: entry.Reason}
		if earlier := merged[key]; earlier != nil && entry.Ref != "" && earlier.index >= lastRowIndexes[entry.Subject] {
			earlier.entryCount++
			lastRowIndexes[entry.Subject] = earlier.index
			rows[earlier.index][subjectColumn], rows[earlier.index][detailColumn] = fmt.Sprintf("(%d entries)", earlier.entryCount), ""
			continue
		}
		merged[key], lastRowIndexes[entry.Subject] = &mergedRow{len(rows), 1}, len(rows)
		rows = append(rows, []string{purge.FormatTime(entry.CreatedAt), entry.Operator, entry.Action, entry.Subject, entry.Detail, entry.Ref, entry.Reason})
	}
	return formatTable(rows)
}
