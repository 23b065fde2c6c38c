package command

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/purge"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/host/moderation"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/textfile"
)

// maxPrintedAccounts bounds each list of accounts in a summary. The output of --json has all.
const maxPrintedAccounts = 10

// purgeCommand changes the subject of its argument, or else a selection of accounts.
type purgeCommand struct {
	name, usage, argsUsage string
	method                 string // Of package moderation.
	participle             string // As in "3 accounts are ...".
	changeSubject          adminAction
	extraFlag              cli.Flag
}

func newPurgeCommands() (commands []*cli.Command) {
	const subjectArgument = "[DID|HANDLE|AT-URI]"
	newBlobFlag := func() cli.Flag {
		return &cli.StringFlag{Name: "blob", Usage: "`CID` of a blob of the account, as the subject"}
	}
	for _, p := range []purgeCommand{
		{"takedown", "hide a record, a blob, an account or a selection of accounts, and close their reports", subjectArgument,
			moderation.MethodTakeDownAccounts, "taken down", setTakedown(true), newBlobFlag()},
		{"reinstate", "reverse a takedown, or those of a selection of accounts", subjectArgument,
			moderation.MethodReinstateAccounts, "reinstated", setTakedown(false), newBlobFlag()},
		{"delete-account", "delete an account or a selection of accounts permanently", "[DID|HANDLE]",
			moderation.MethodDeleteAccounts, "deleted", deleteAccountAsAdmin, &cli.BoolFlag{Name: "yes", Usage: "confirm the deletion of a selection"}},
	} {
		commands = append(commands, &cli.Command{
			Name: p.name, Usage: p.usage, ArgsUsage: p.argsUsage, Action: p.run, DisableSliceFlagSeparator: true,
			Flags: newSelectionFlags(p.extraFlag,
				&cli.StringSliceFlag{Name: "from-file", Usage: "select the DID or handle that starts each line of `FILE`; - is standard input"},
				&cli.BoolFlag{Name: "dry-run", Usage: "show which accounts would change, and change nothing"},
				&cli.StringFlag{Name: "ref", Usage: "`NAME` of this purge in the audit log and for --takedown-ref (default for a selection: generated)"}),
		})
	}
	return commands
}

// checkMissingValues refuses a value that is itself a flag. An unquoted, unset shell variable leaves `--reason --dry-run`,
// which would change the accounts. A single --takedown-ref is exempt, because earlier releases have stored such references,
// and it selects no other account.
func checkMissingValues(command *cli.Command) error {
	flags := slices.Concat(command.Flags, command.Lineage()[1].Flags)
	isFlag := func(value string) bool { // The parser also accepts -dry-run.
		name, hasHyphen := strings.CutPrefix(value, "-")
		name, _, _ = strings.Cut(name, "=")
		return strings.HasPrefix(value, "--") || hasHyphen && slices.ContainsFunc(flags, func(flag cli.Flag) bool { return slices.Contains(flag.Names(), name) })
	}
	for _, flag := range flags {
		name := flag.Names()[0]
		values, _ := command.Value(name).([]string)
		if value, isText := command.Value(name).(string); isText {
			values = []string{value}
		}
		for _, value := range values {
			if isFlag(value) && (name != "takedown-ref" || len(values) > 1) {
				return newUsageError("--%s has no value before %q", name, value)
			}
		}
	}
	return nil
}

func (p purgeCommand) run(ctx context.Context, command *cli.Command) error {
	if err := checkMissingValues(command); err != nil {
		return err
	}
	for _, name := range []string{"blob", "ref"} { // getSelection and the host check the others.
		if command.IsSet(name) && strings.TrimSpace(command.String(name)) == "" {
			return newUsageError("--%s is empty", name)
		}
	}
	if slices.Contains(command.StringSlice("from-file"), "") {
		return newUsageError("--from-file is empty")
	}
	if ref := command.String("ref"); terminal.EscapeLine(ref) != ref { // The printed reversal would name another purge.
		return newUsageError("--ref=%q has a character that a terminal cannot show", ref)
	}
	selection, err := getSelection(command)
	if err != nil {
		return err
	}
	isItem := command.IsSet("blob") || strings.HasPrefix(strings.TrimSpace(command.Args().First()), "at://")
	switch sourceCount := command.NArg() + min(len(selection), 1) + min(len(command.StringSlice("from-file")), 1); {
	case sourceCount != 1:
		return newUsageError("`%s` needs exactly one of an argument, --from-file, and flags such as --created-after; see --help", command.FullName())
	case command.NArg() == 1 && !command.Bool("dry-run"):
		return withAdminClient(1, p.changeSubject)(ctx, command)
	case isItem:
		return newUsageError("a record or a blob must be the argument, and takes no --dry-run")
	case p.method == moderation.MethodDeleteAccounts && !command.Bool("yes") && !command.Bool("dry-run"):
		return newUsageError("a deletion cannot be reversed; check the selection with --dry-run, and confirm it with --yes")
	}
	return withAdminClient(command.NArg(), func(ctx context.Context, command *cli.Command, client xrpc.Client) error {
		network := netclient.NewUnguarded()
		defer network.Close()
		client.HTTP = network.HTTP() // It learns the host's members from the first response, and continues at any of them.
		request, descriptions := moderation.Batch{Accounts: command.Args().Slice(), Selection: selection.Encode()}, make(map[string]moderation.Account)
		if len(selection) == 0 {
			listed, err := readAccountLists(command)
			if err != nil {
				return err
			}
			request.Accounts = append(request.Accounts, listed...)
			if err := client.Query(ctx, moderation.MethodListAccounts, url.Values{"limit": {"1"}}, nil); err != nil {
				return err
			}
			return p.changeAccounts(ctx, command, client, request, descriptions)
		}
		selected, err := purge.ListAccounts(ctx, client, selection)
		if err != nil {
			return err
		}
		for _, account := range selected {
			request.Accounts, descriptions[string(account.DID)] = append(request.Accounts, string(account.DID)), account
		}
		return p.changeAccounts(ctx, command, client, request, descriptions)
	})(ctx, command)
}

// readAccountLists returns the accounts of every --from-file.
func readAccountLists(command *cli.Command) (_ []string, err error) {
	var contents []string
	for _, path := range command.StringSlice("from-file") {
		var content []byte
		if path == "-" {
			content, err = io.ReadAll(command.Root().Reader)
			content = textfile.Decode(content)
		} else {
			content, err = textfile.Read(path)
		}
		if err != nil {
			return nil, fmt.Errorf("--from-file: %w", err)
		}
		contents = append(contents, string(content))
	}
	return purge.ParseAccountList(strings.Join(contents, "\n")), nil
}

func (p purgeCommand) changeAccounts(ctx context.Context, command *cli.Command, client xrpc.Client, request moderation.Batch, descriptions map[string]moderation.Account) error {
	ref := cmp.Or(command.String("ref"), time.Now().UTC().Format("20060102-")+strings.ToLower(rand.Text()[:6]))
	request.Ref, request.IsDryRun = ref, command.Bool("dry-run")
	accounts, progress := request.Accounts, terminal.Progress{Output: command.Root().ErrWriter}
	reportProgress := func(finishedCount int) {
		if !request.IsDryRun {
			progress.Report(fmt.Sprintf("%s --ref %s: %d of %d accounts", p.name, ref, finishedCount, len(accounts)))
		}
	}
	reportProgress(0)
	summary, err := purge.Run(ctx, client, p.method, request, reportProgress)
	if xrpc.HasErrorName(err, "MethodNotImplemented", "AuthenticationRequired", "Forbidden", "InvalidRequest") && summary.CountFinished() == 0 {
		return err
	}
	if err != nil {
		outcome := fmt.Sprintf("stopped after %d of %d accounts", summary.CountFinished(), len(accounts))
		if summary.UnarchivedCount > 0 {
			outcome += fmt.Sprintf("; %d more are %s, but the archive may lack that", summary.UnarchivedCount, p.participle)
		}
		return fmt.Errorf("%s; to resume, run the command again with --ref %s: %w", outcome, quoteForShell(ref), err)
	}
	text := p.formatSummary(summary, descriptions)
	if isResumed := command.IsSet("ref"); p.method == moderation.MethodTakeDownAccounts && !summary.IsDryRun && (len(summary.Changed) > 0 || isResumed) {
		text += "\nTo reverse it: mumble admin reinstate --takedown-ref " + quoteForShell(ref)
	}
	if err := printResult(command, summary, "%s", text); err != nil || len(summary.Failures) == 0 {
		return err
	}
	return fmt.Errorf("the host refused %d of %d accounts", len(summary.Failures), len(accounts))
}

func (p purgeCommand) formatSummary(summary purge.Summary, descriptions map[string]moderation.Account) string {
	var lines []string
	verb := "were"
	if summary.IsDryRun {
		verb = "would be"
		var sample []moderation.Account // Evenly spaced, so that it covers the whole period.
		for index := range min(len(summary.Changed), maxPrintedAccounts) {
			did := summary.Changed[index*len(summary.Changed)/min(len(summary.Changed), maxPrintedAccounts)]
			if account, isDescribed := descriptions[did]; isDescribed {
				sample = append(sample, account)
			}
		}
		if len(sample) > 0 {
			lines = append(lines, fmt.Sprintf("A sample of %d:", len(sample)), formatAccounts(sample))
		}
	}
	for _, failure := range summary.Failures[:min(len(summary.Failures), maxPrintedAccounts)] {
		lines = append(lines, fmt.Sprintf("Refused %s: %s", failure.Account, failure.Error))
	}
	lines = append(lines, fmt.Sprintf("%d accounts %s %s, and %d needed no change. %d reports %s closed.",
		len(summary.Changed), verb, p.participle, summary.UnchangedCount, summary.ClosedReportCount, verb))
	if summary.SkippedCount > 0 {
		lines = append(lines, fmt.Sprintf("%d accounts %s skipped, because they no longer match the selection.", summary.SkippedCount, verb))
	}
	return strings.Join(lines, "\n")
}

// quoteForShell requires that text has only printable characters.
func quoteForShell(text string) string {
	if strings.Trim(text, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.,:/@") == "" && text != "" {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func setTakedown(isApplied bool) adminAction {
	return func(ctx context.Context, command *cli.Command, client xrpc.Client) error {
		subject := hostapi.Subject{Type: hostapi.RepoSubjectType, DID: strings.TrimSpace(command.Args().First())}
		if command.IsSet("blob") {
			subject.Type, subject.CID = hostapi.BlobSubjectType, command.String("blob")
		} else if strings.HasPrefix(subject.DID, "at://") {
			subject = hostapi.Subject{Type: hostapi.RecordSubjectType, URI: subject.DID}
		}
		status := hostapi.SubjectStatus{Subject: subject, Takedown: &hostapi.StatusFlag{Applied: isApplied, Ref: command.String("ref")}}
		if err := client.Procedure(ctx, "com.atproto.admin.updateSubjectStatus", status, &status); err != nil {
			return err
		}
		return printResult(command, status, "%s: taken down = %t", cmp.Or(status.Subject.URI, status.Subject.CID, status.Subject.DID), isApplied)
	}
}

func deleteAccountAsAdmin(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	account := command.Args().First()
	if err := client.Procedure(ctx, "com.atproto.admin.deleteAccount", map[string]string{"did": account}, nil); err != nil {
		return err
	}
	return printResult(command, map[string]string{"deleted": account}, "Deleted %s.", account)
}
