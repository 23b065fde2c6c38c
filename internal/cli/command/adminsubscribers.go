package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/platform/netclient"
)

// memberReportTimeout exceeds the time for which a member waits for its relays.
const memberReportTimeout = 5 * time.Second

// showSubscribers prints what it has even if a member does not answer, and then fails.
func showSubscribers(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	response, err := client.Send(ctx, xrpc.Request{NSID: relays.MethodListSubscribers})
	if err != nil {
		return err
	}
	var report relays.Report
	if err := xrpc.DecodeResponse(response, &report); err != nil {
		return err
	}
	var membersErr error
	if memberURLs := strings.Split(response.Header.Get(netclient.MembersHeader), ","); len(memberURLs) > 1 {
		membersErr = replaceSubscribers(ctx, client, memberURLs, &report)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "The stream is at seq %d.\n\nRELAY\tSTATUS\tSEQ\tLAG\n", report.LastSeq)
	for _, relay := range report.Relays {
		fmt.Fprintf(table, "%s\t%q\t%d\t%d\n", relay.URL, cmp.Or(relay.Error, relay.Status), relay.Seq, report.LastSeq-relay.Seq)
	}
	fmt.Fprintf(table, "\nSUBSCRIBER\tUSER AGENT\tSEQ\tLAG\n")
	for _, subscriber := range report.Subscribers {
		fmt.Fprintf(table, "%s\t%q\t%d\t%d\n", subscriber.Address, subscriber.UserAgent, subscriber.Cursor, subscriber.Lag)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return errors.Join(printResult(command, report, "%s", strings.TrimSpace(text.String())), membersErr)
}

// replaceSubscribers gives report the subscribers of all members. It keeps its own if no member answers at its own URL.
func replaceSubscribers(ctx context.Context, client xrpc.Client, memberURLs []string, report *relays.Report) error {
	ctx, cancel := context.WithTimeout(ctx, memberReportTimeout)
	defer cancel()
	reports, errs := make([]relays.Report, len(memberURLs)), make([]error, len(memberURLs))
	var requests sync.WaitGroup
	for index, memberURL := range memberURLs {
		member := client
		member.BaseURL = strings.TrimSpace(memberURL)
		requests.Go(func() {
			if err := member.Query(ctx, relays.MethodListSubscribers, nil, &reports[index]); err != nil {
				errs[index] = fmt.Errorf("the subscribers of the member %q may be missing: %w", member.BaseURL, err)
			}
		})
	}
	requests.Wait()
	if slices.Contains(errs, nil) {
		report.Subscribers = report.Subscribers[:0]
	}
	for _, memberReport := range reports {
		report.Subscribers = append(report.Subscribers, memberReport.Subscribers...)
	}
	return errors.Join(errs...)
}
