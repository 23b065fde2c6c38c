package command

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/useraccount"
	"mumble.social/mumble/internal/platform/textfile"
	"mumble.social/mumble/internal/testing/checker/audit"
)

func newAuditCommand() *cli.Command {
	return &cli.Command{
		Name: "audit", Category: categoryMeasure, Usage: "compare what views serve with an account's signed repository",
		ArgsUsage: "DID|HANDLE", Action: runAudit,
		Flags: newNetworkFlags(newConfigDirectoryFlag(),
			&cli.BoolFlag{Name: "partial", Usage: "accept a view of selected collections, and compare only those that it names"},
			&cli.StringFlag{Name: "evidence", Usage: "instead, verify offline a `FILE` in which a relay or view has recorded a directory's fork or rollback"},
			&cli.StringFlag{Name: "directory-key", Usage: "the `KEY` that must have signed --evidence: the first line of the directory's /checkpoint"}),
	}
}

func runAudit(ctx context.Context, command *cli.Command) error {
	if command.IsSet("evidence") {
		return auditEvidence(command)
	}
	if command.NArg() != 1 {
		return newUsageError("name one DID or handle")
	}
	manifest, err := loadNetwork(command)
	if err != nil {
		return err
	}
	views := manifest.SelectRole(cluster.RoleView)
	if len(views) == 0 {
		return newUsageError("name the view to audit with --view")
	}
	actor, err := expandAccountName(ctx, command, command.Args().First())
	if err != nil {
		return err
	}
	if len(manifest.SelectRole(cluster.RoleDirectory)) == 0 {
		if err := addAccountNodes(command, &manifest, actor); err != nil {
			return err
		}
	}
	network := newManifestClient(manifest)
	account, err := resolveAccount(ctx, network, manifest, actor)
	if err != nil {
		return err
	}
	var results []audit.Result
	for _, view := range views {
		target := audit.Target{DID: string(account.DID), SigningKey: account.SigningKey.DIDKey(), HostURL: account.Host, ViewURL: view.URL, IsPartial: command.Bool("partial")}
		result, err := audit.Run(ctx, network.HTTP(), target)
		if err != nil {
			return err
		}
		if results = append(results, result); !command.Bool("json") {
			printAudit(command.Root().Writer, result)
		}
	}
	if command.Bool("json") {
		err = printJSON(command, results)
	}
	if index := slices.IndexFunc(results, func(result audit.Result) bool { return len(result.Differences) > 0 }); index >= 0 {
		return fmt.Errorf("%s differs from the signed repository", results[index].View)
	}
	return err
}

func auditEvidence(command *cli.Command) error {
	if command.Args().Present() {
		return newUsageError("--evidence takes no DID or handle")
	}
	path := command.String("evidence")
	content, err := textfile.Read(path)
	if err != nil {
		return err
	}
	var evidence plc.Evidence
	var misbehavior string
	if err = json.Unmarshal(content, &evidence); err == nil {
		misbehavior, err = evidence.Verify()
	}
	if err != nil {
		return fmt.Errorf("%s proves nothing: %w", path, err)
	}
	key := evidence.First.Key
	if expected := strings.TrimSpace(command.String("directory-key")); expected != "" && expected != key {
		return fmt.Errorf("%s is about the key %s, expected %q", path, key, expected)
	}
	if command.Bool("json") {
		return printJSON(command, map[string]any{"misbehavior": misbehavior, "key": key, "firstSeq": evidence.First.N, "secondSeq": evidence.Second.N})
	}
	fmt.Fprintf(command.Root().Writer, "The evidence is valid: it proves a %s between the checkpoints at seq %d and seq %d, signed by\n  %s\n",
		misbehavior, evidence.First.N, evidence.Second.N, key)
	return nil
}

// addAccountNodes adds the directory and the host of the stored account that actor names, or else of the current one.
// The audited view is not asked for them, because it could name a directory of its own.
func addAccountNodes(command *cli.Command, manifest *cluster.Manifest, actor string) error {
	credentialsStore, err := getCredentialsStore(command)
	if err != nil {
		return err
	}
	file, err := credentialsStore.Read()
	if err != nil {
		return err
	}
	if account := cmp.Or(file.FindAccount(useraccount.NormalizeName(actor)), file.FindAccount(file.CurrentDID)); account != nil {
		manifest.Nodes = append(manifest.Nodes, newNamedNode(cluster.RoleDirectory, account.DirectoryURL), newNamedNode(cluster.RoleHost, account.Host))
	}
	return nil
}

func printAudit(output io.Writer, result audit.Result) {
	if slices.Contains(result.TakenDown, result.DID) && len(result.Differences) == 0 {
		fmt.Fprintf(output, "%s has taken down %s, so nothing was compared\n", result.View, result.DID)
		return
	}
	verdict := "matches"
	if len(result.Differences) > 0 {
		verdict = "DIFFERS from"
	}
	fmt.Fprintf(output, "%s %s %s at %s (%d records, %d feed items)\n", result.View, verdict, result.DID, result.Rev, result.RecordCount, result.FeedItemCount)
	if result.Collections != nil {
		fmt.Fprintf(output, "  only these collections were compared, because the view stores no others: %q\n", result.Collections)
	} else {
		fmt.Fprintf(output, "  signed root    %s\n  computed root  %s\n", result.SignedRoot, result.ComputedRoot)
	}
	for _, difference := range result.Differences {
		fmt.Fprintf(output, "  %s\n", difference)
	}
	for _, path := range result.TakenDown {
		fmt.Fprintf(output, "  the view has taken down %q\n", path)
	}
	for _, uri := range result.Unverified {
		fmt.Fprintf(output, "  not verified: %q is not the version that was reposted; audit its author\n", uri)
	}
}
