package command

import (
	"context"
	"fmt"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/doctor"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/host/diagnosis"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
)

func newDoctorCommand() *cli.Command {
	return &cli.Command{
		Name: "doctor", Category: categoryOperate, ArgsUsage: "URL", Action: runDoctor,
		Usage: "check a host's names, certificate, event stream, crawling, archive and mail",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "admin-token-file", Usage: "`FILE` with the host's administration token (admin-token in its data directory)"},
			newJSONFlag(),
		},
	}
}

func runDoctor(ctx context.Context, command *cli.Command) error {
	if err := checkArgumentCount(command, 1); err != nil {
		return err
	}
	hostURL, err := netclient.NormalizeURL(command.Args().First())
	if err != nil {
		return usageError{err}
	}
	network := netclient.NewUnguarded()
	defer network.Close()
	checker := doctor.Doctor{HTTP: network.DirectHTTP(), URL: hostURL}
	if path := command.String("admin-token-file"); path != "" {
		if checker.AdminToken, err = daemon.ReadSecretFile(path); err != nil {
			return fmt.Errorf("--admin-token-file: %w", err)
		}
	}
	report := diagnosis.Report{Results: checker.Run(ctx)}
	var lines, failedNames []string
	for _, result := range report.Results {
		lines = append(lines, strings.TrimSpace(terminal.EscapeLine(fmt.Sprintf("%-8s %-13s %s", result.Status, result.Name, result.Detail))))
		if result.Status == diagnosis.StatusFailed {
			failedNames = append(failedNames, result.Name)
		}
	}
	if err := printResult(command, report, "%s", strings.Join(lines, "\n")); err != nil || len(failedNames) == 0 {
		return err
	}
	return fmt.Errorf("these checks failed: %s", strings.Join(failedNames, ", "))
}
