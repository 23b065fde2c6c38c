package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

const (
	handoverPollInterval = 100 * time.Millisecond
	// handoverCallTimeout covers an election.
	handoverCallTimeout = 10 * time.Second
	// maxHandoverSilence is how long a handover retries a step that fails.
	maxHandoverSilence = time.Minute
	// handoverErrorInterval is how long a step fails before that is reported, and between such reports.
	handoverErrorInterval = 5 * time.Second
)

// DescribeAny returns the description of the first of a group's members that answers.
func (c Connector) DescribeAny(ctx context.Context, memberURLs []string) (Member, Description, error) {
	type answer struct {
		member      Member
		description Description
	}
	first, err := callMembers(ctx, c.NewPartition(ids.AllSlots, memberURLs), false, func(ctx context.Context, member Member) (answer, error) {
		description, err := member.Describe(ctx)
		return answer{member, description}, err
	})
	return first.member, first.description, err
}

// CheckSuccessors checks that successors, in any order, cover slots exactly once.
func CheckSuccessors(slots ids.SlotRange, successors []repostore.Successor) error {
	var ranges []ids.SlotRange
	for _, successor := range successors {
		ranges = append(ranges, successor.Slots)
	}
	slices.SortFunc(ranges, func(a, b ids.SlotRange) int { return a.First - b.First })
	next, isContiguous := slots.First, true
	for _, slotRange := range ranges {
		next, isContiguous = slotRange.Last+1, isContiguous && slotRange.First == next
	}
	if !isContiguous || next != slots.Last+1 {
		return fmt.Errorf("the new partitions have slots %v, which do not cover slots %s exactly once", ranges, slots)
	}
	return nil
}

// HandOver replaces the partition of the member at sourceURL with the standby partitions of the
// members at targetURLs, while it serves. It reports its progress as lines of text. It is safe to
// interrupt, and a later call with the same arguments resumes it.
func (c Connector) HandOver(ctx context.Context, sourceURL string, targetURLs []string, report func(string)) error {
	h := &handover{Connector: c, report: report}
	if err := h.describeGroups(ctx, sourceURL, targetURLs); err != nil {
		return err
	}
	if h.source.Phase != repostore.PhaseRetired {
		for _, step := range []func(context.Context) (bool, error){h.startImports, h.checkCaughtUp, h.retireSource} {
			if err := h.pollUntilDone(ctx, step); errors.Is(err, errPartitionLost) {
				return fmt.Errorf("%w; run the command again", err)
			} else if err != nil {
				return err
			}
		}
	}
	return h.pollUntilDone(ctx, h.checkServing)
}

// errPartitionLost ends a handover at once, because every later step names the partitions by their IDs.
var errPartitionLost = errors.New("has lost its data since the command started")

// checkPartitionID takes a description from the group that had the partition with expectedID.
func checkPartitionID(description Description, expectedID uint64) error {
	switch description.ID {
	case expectedID:
		return nil
	case 0:
		return fmt.Errorf("the partition at %v is starting", description.Members)
	}
	return fmt.Errorf("the partition at %v %w", description.Members, errPartitionLost)
}

type handover struct {
	Connector
	report     func(string)
	source     Description
	successors []repostore.Successor
	catchUp    catchUp
	progress   lagProgress
	lastReport time.Time
}

func (h *handover) describeGroups(ctx context.Context, sourceURL string, targetURLs []string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, handoverCallTimeout)
	defer cancel()
	if h.source, err = h.Connect(sourceURL).Describe(ctx); err != nil {
		return fmt.Errorf("indexer %s: %w", sourceURL, err)
	}
	if h.source.Phase != repostore.PhaseActive && h.source.Phase != repostore.PhaseRetired {
		return fmt.Errorf("indexer %s is not active: %s", sourceURL, h.source.NotReady)
	}
	for _, targetURL := range targetURLs {
		target, err := waitForPhase(ctx, h.Connect(targetURL).Describe)
		isSuccessor := slices.ContainsFunc(h.source.Successors, func(other repostore.Successor) bool { return other.ID == target.ID })
		switch {
		case err != nil:
			return fmt.Errorf("indexer %s: %w", targetURL, err)
		case h.source.Phase == repostore.PhaseRetired && !isSuccessor:
			return fmt.Errorf("indexer %s has already retired in favor of %v; if one of those has lost its data, start it with an empty data directory "+
				"and without --standby", sourceURL, h.source.Successors)
		case !isSuccessor && target.Phase != repostore.PhaseStandby && target.Phase != repostore.PhaseImporting:
			return fmt.Errorf("indexer %s is %s; start it with --standby and an empty data directory", targetURL, cmp.Or(target.Phase, "starting"))
		case !isSuccessor && target.Collections != nil && h.source.Collections != nil && *target.Collections != *h.source.Collections:
			return fmt.Errorf("indexer %s has %s, and %s has %s; restart it with the same --collection and --with-collection flags",
				targetURL, cmp.Or(*target.Collections, "all collections"), sourceURL, cmp.Or(*h.source.Collections, "all collections"))
		}
		h.successors = append(h.successors, repostore.Successor{Slots: target.Slots, ID: target.ID, Members: target.Members})
	}
	return CheckSuccessors(h.source.Slots, h.successors)
}

// waitForPhase returns the first description that has a phase, or the last one once ctx ends. A member answers before it has
// opened its store, and a script starts the command right after the new partitions.
func waitForPhase(ctx context.Context, describe func(context.Context) (Description, error)) (Description, error) {
	description, err := describe(ctx)
	for err == nil && description.Phase == "" {
		select {
		case <-ctx.Done():
			return description, nil
		case <-time.After(handoverPollInterval):
			description, err = describe(ctx)
		}
	}
	return description, err
}

// pollUntilDone repeats step until it is done, or until it has failed for maxHandoverSilence.
func (h *handover) pollUntilDone(ctx context.Context, step func(context.Context) (isDone bool, err error)) error {
	var errorReportedAt time.Time
	for lastSuccess := time.Now(); ; {
		stepCtx, cancel := context.WithTimeout(ctx, handoverCallTimeout)
		isDone, err := step(stepCtx)
		cancel()
		switch {
		case err == nil && isDone:
			return nil
		case err == nil:
			lastSuccess = time.Now()
		case errors.Is(err, errPartitionLost) || time.Since(lastSuccess) > maxHandoverSilence:
			return err
		case min(time.Since(lastSuccess), time.Since(errorReportedAt)) > handoverErrorInterval:
			errorReportedAt = time.Now()
			h.report("retrying: " + err.Error())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(handoverPollInterval):
		}
	}
}

// describeLeader returns the description of a successor's leader.
func (h *handover) describeLeader(ctx context.Context, successor repostore.Successor) (Description, error) {
	description, err := callMembers(ctx, h.NewPartition(ids.AllSlots, successor.Members), false, func(ctx context.Context, member Member) (Description, error) {
		description, err := member.Describe(ctx)
		if err == nil && !description.IsLeader {
			err = fmt.Errorf("indexer %s is not the leader", member.URL())
		}
		return description, err
	})
	return description, cmp.Or(err, checkPartitionID(description, successor.ID))
}

func (h *handover) describeSource(ctx context.Context) (Member, Description, error) {
	member, source, err := h.DescribeAny(ctx, h.source.Members)
	return member, source, cmp.Or(err, checkPartitionID(source, h.source.ID))
}

func (h *handover) startImports(ctx context.Context) (bool, error) {
	for _, successor := range h.successors {
		member, target, err := h.DescribeAny(ctx, successor.Members)
		if err = cmp.Or(err, checkPartitionID(target, successor.ID)); err == nil && target.Phase == repostore.PhaseStandby {
			err = member.Import(ctx, h.source.Members)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// checkCaughtUp is done once every successor is at most one poll behind the source, which keeps
// the pause between the retirement and their activation short.
func (h *handover) checkCaughtUp(ctx context.Context) (bool, error) {
	importedOffset, isReportDue := int64(math.MaxInt64), time.Since(h.lastReport) >= time.Second
	for _, successor := range h.successors {
		target, err := h.describeLeader(ctx, successor)
		if err != nil {
			return false, err
		}
		if target.Phase == repostore.PhaseStandby { // It has restarted on an older disk.
			_, err := h.startImports(ctx)
			return false, err
		}
		status := cmp.Or(target.Import, new(ImportStatus))
		if status.LastError != "" {
			return false, fmt.Errorf("slots %s: %s", successor.Slots, status.LastError)
		}
		if importedOffset = min(importedOffset, status.SourceOffset); !status.IsCopied {
			importedOffset = -1
		}
		if isReportDue {
			h.lastReport = time.Now()
			h.report(fmt.Sprintf("slots %s: %d records copied", successor.Slots, status.RecordCount))
		}
	}
	if warning := h.catchUp.describeLag(time.Now()); isReportDue && warning != "" {
		h.report(warning)
	}
	_, source, err := h.describeSource(ctx)
	if err != nil {
		return false, err
	}
	// Another run of the command may have retired the source, after which no successor reports a copy.
	if source.Phase == repostore.PhaseRetired || h.catchUp.observeOffsets(importedOffset, source.Offset, time.Now()) {
		return true, nil
	}
	return false, h.progress.checkOffsets(importedOffset, source.Offset, time.Now())
}

// maxStalledLagTime exceeds a burst or a purge, after which successors with enough capacity gain on the source again.
const maxStalledLagTime = 10 * time.Minute

// lagProgress ends a handover whose successors do not gain on the source. They would also fall behind after its retirement, for good.
type lagProgress struct {
	startLag  int64     // In changes.
	startedAt time.Time // Zero until every copy is complete.
}

// checkOffsets takes a poll at which the source may not retire. importedOffset is -1 until every copy is complete.
func (p *lagProgress) checkOffsets(importedOffset, sourceOffset int64, now time.Time) error {
	switch lag := sourceOffset - importedOffset; {
	case importedOffset < 0:
		*p = lagProgress{}
	case !p.startedAt.IsZero() && now.Sub(p.startedAt) < maxStalledLagTime:
	case p.startedAt.IsZero() || lag < p.startLag:
		*p = lagProgress{lag, now}
	default:
		return fmt.Errorf("the new partitions were %d changes behind %v ago and are %d behind now, so they are too slow for these slots; the old partition still serves; "+
			"give them more processors or faster disks, or use more of them, and run the command again", p.startLag, now.Sub(p.startedAt).Truncate(time.Minute), lag)
	}
	return nil
}

// maxHandoverLag is the largest lag of the successors at which the source retires. Its slots are unavailable for about that long.
const maxHandoverLag = 5 * time.Second

// catchUp measures the successors' lag in rounds, each of which lasts until they have reached the source's offset at its start.
// Under continuous writes the lag never vanishes, so the source also retires once a round is no shorter than the previous one.
type catchUp struct {
	goalOffset        int64
	startedAt         time.Time // Zero before the first round.
	pollCount         int
	previousPollCount int // Zero in the first round.
}

// describeLag returns "" unless the lag is what keeps the source from retiring.
func (c *catchUp) describeLag(now time.Time) string {
	lag := now.Sub(c.startedAt)
	if c.startedAt.IsZero() || lag <= maxHandoverLag {
		return ""
	}
	return fmt.Sprintf("the new partitions are over %v behind, and take over at %v; if that does not fall, give them more processors or faster disks",
		lag.Truncate(time.Second), maxHandoverLag)
}

// observeOffsets takes one poll, and reports whether the source may retire. importedOffset is -1 until every copy is complete.
func (c *catchUp) observeOffsets(importedOffset, sourceOffset int64, now time.Time) bool {
	if importedOffset < 0 || c.startedAt.IsZero() {
		*c = catchUp{goalOffset: sourceOffset, startedAt: now}
		return false
	}
	if c.pollCount++; importedOffset < c.goalOffset {
		return false
	}
	isSteady := c.previousPollCount > 0 && c.pollCount >= c.previousPollCount && now.Sub(c.startedAt) <= maxHandoverLag
	isDone := c.pollCount == 1 || isSteady
	*c = catchUp{goalOffset: sourceOffset, startedAt: now, previousPollCount: c.pollCount}
	return isDone
}

func (h *handover) retireSource(ctx context.Context) (bool, error) {
	member, source, err := h.describeSource(ctx)
	if err != nil || source.Phase == repostore.PhaseRetired {
		return true, err
	}
	var summaries []string
	for _, successor := range h.successors { // This step can repeat for long, and a retired source supplies no copy.
		target, err := h.describeLeader(ctx, successor)
		if err != nil {
			return false, err
		} else if target.Import == nil || !target.Import.IsCopied {
			return false, fmt.Errorf("slots %s: the new partition no longer reports a complete copy", successor.Slots)
		}
		summaries = append(summaries, fmt.Sprintf("slots %s: the copy is complete, with %d records", successor.Slots, target.Import.RecordCount))
	}
	if err = member.Retire(ctx, h.successors); errors.Is(err, repostore.ErrRejected) {
		return false, nil // The source is applying a large change.
	} else if err != nil {
		return false, err
	}
	for _, summary := range summaries {
		h.report(summary)
	}
	return true, nil
}

func (h *handover) checkServing(ctx context.Context) (bool, error) {
	for _, successor := range h.successors {
		target, err := h.describeLeader(ctx, successor)
		if err == nil && target.NotReady != "" {
			err = errors.New(target.NotReady)
		}
		if err != nil {
			return false, err
		}
	}
	h.report(fmt.Sprintf("the partition of slots %s is retired, and its successors serve", h.source.Slots))
	return true, nil
}
