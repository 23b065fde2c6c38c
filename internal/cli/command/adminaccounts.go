package command

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/purge"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/host/moderation"
)

// selectionFlags are those that select accounts, with their parameters of moderation.MethodListAccounts.
var selectionFlags = []struct {
	name, parameter, usage string
	isTime                 bool
}{
	{"created-after", "createdAfter", "select accounts created at or after `TIME`, such as 2026-01-31T12:00:00Z, 2026-01-31 or 2h (ago)", true},
	{"created-before", "createdBefore", "select accounts created before `TIME`", true},
	{"invite", "inviteCode", "select accounts that used the invite `CODE`, or the one with that fingerprint", false},
	{"signup-network", "signupNetwork", "select accounts created from `PREFIX`, such as 203.0.113.0/24, within 30 days", false},
	{"status", "status", "select by `STATUS`: active, takendown, deactivated or desynchronized", false},
	{"handle-pattern", "handle", "select handles that match `PATTERN`, such as 'promo*'", false},
	{"email-pattern", "email", "select email addresses that match `PATTERN`, such as '*@spam.example'", false},
	{"takedown-ref", "takedownRef", "select the accounts that the purge with `REF` has taken down", false},
}

func newSelectionFlags(otherFlags ...cli.Flag) (flags []cli.Flag) {
	for _, flag := range selectionFlags {
		if flag.isTime {
			flags = append(flags, &cli.StringFlag{Name: flag.name, Usage: flag.usage})
		} else {
			flags = append(flags, &cli.StringSliceFlag{Name: flag.name, Usage: flag.usage})
		}
	}
	return append(flags, otherFlags...)
}

// getSelection returns no parameter if no flag is set. An empty value is passed on, and the host refuses it.
func getSelection(command *cli.Command) (url.Values, error) {
	selection := url.Values{}
	for _, flag := range selectionFlags {
		switch {
		case !command.IsSet(flag.name):
		case flag.isTime:
			parsed, err := parsePastTime(command, flag.name)
			if err != nil {
				return nil, err
			}
			selection.Set(flag.parameter, parsed.Format(time.RFC3339Nano))
		case len(command.StringSlice(flag.name)) == 0:
			return nil, newUsageError("--%s is empty", flag.name)
		case flag.parameter == "takedownRef": // A reference can contain a comma.
			selection[flag.parameter] = command.StringSlice(flag.name)
		default:
			selection[flag.parameter] = strings.Split(strings.Join(command.StringSlice(flag.name), ","), ",")
		}
	}
	return selection, nil
}

// parsePastTime reads a flag that holds a time of RFC 3339, a date in UTC, or a duration before now.
func parsePastTime(command *cli.Command, name string) (time.Time, error) {
	text := strings.TrimSpace(command.String(name))
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return time.Now().Add(-age), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, newUsageError("--%s=%q is not a time such as 2026-01-31T12:00:00Z, a date such as 2026-01-31, or an age such as 90m or 48h", name, text)
}

func formatGroupings() string { return strings.Join(slices.Sorted(maps.Keys(purge.Groupings)), ", ") }

func newListAccountsCommand() *cli.Command {
	return &cli.Command{
		Name: "accounts", Usage: "list or count a host's accounts, oldest first", Action: withAdminClient(0, listHostAccounts), DisableSliceFlagSeparator: true,
		Flags: newSelectionFlags(&cli.StringFlag{Name: "count-by", Usage: "print only the number of accounts for each value of `PROPERTY`: " + formatGroupings()}),
	}
}

func listHostAccounts(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	property := command.String("count-by")
	if property != "" && purge.Groupings[property] == nil {
		return newUsageError("--count-by=%q is not one of %s", property, formatGroupings())
	}
	selection, err := getSelection(command)
	if err != nil {
		return err
	}
	accounts, err := purge.ListAccounts(ctx, client, selection)
	if err != nil {
		return err
	}
	if property == "" {
		return printResult(command, accounts, "%s", formatAccounts(accounts))
	}
	groups, rows := purge.CountAccounts(accounts, purge.Groupings[property]), [][]string{{"ACCOUNTS", strings.ToUpper(property)}}
	for _, group := range groups {
		rows = append(rows, []string{strconv.Itoa(group.Count), group.Value})
	}
	return printResult(command, groups, "%s", formatTable(rows))
}

// formatAccounts returns text that --from-file accepts.
func formatAccounts(accounts []moderation.Account) string {
	rows := [][]string{{"# DID", "HANDLE", "STATUS", "CREATED", "ADDRESS", "INVITE", "RECORDS"}}
	for _, account := range accounts {
		rows = append(rows, []string{
			string(account.DID), account.Handle, account.Status, purge.FormatTime(account.CreatedAt), account.Address, account.InviteCode, fmt.Sprint(account.RecordCount),
		})
	}
	return formatTable(rows)
}

// formatTable aligns the columns, and shows an empty cell as a hyphen.
func formatTable(rows [][]string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for index, cell := range row {
			row[index] = cmp.Or(terminal.EscapeLine(cell), "-")
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return strings.TrimSuffix(text.String(), "\n")
}
