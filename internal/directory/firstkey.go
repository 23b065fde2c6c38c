package directory

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
)

// A directory without a key is either new, or has lost its log. Only its configured relays can tell it which.

const firstAnswerRetryDelay = 50 * time.Millisecond

// mayBeNew reports whether the directory is empty, and no relay has shown it a signed log yet. It then counts as ready,
// although it answers nothing, because a new network starts its relays once the directory is ready.
func (d *Directory) mayBeNew() bool {
	if d.machine.signer.Load() != nil || d.config.RebuildKey != nil || len(d.config.RelayURLs) == 0 || d.recovery.keyConflict.Load() != nil {
		return false
	}
	headSeq, err := d.getHeadSeq()
	return err == nil && headSeq == 0
}

// generateKey does not wait for a silent relay in an upgrade from an unsigned log.
func (d *Directory) generateKey(ctx context.Context) error {
	headSeq, err := d.getHeadSeq()
	if err != nil {
		return err
	}
	if err := d.waitWhileRelayHasKey(ctx, headSeq == 0 || d.Continuity() == replication.StateRestored); err != nil {
		return err
	}
	if err := d.ConfirmCurrent(ctx); err != nil {
		return err
	}
	return d.proposeUntilArchived(ctx, &command{KeySeed: plc.GenerateCheckpointSeed()})
}

// watchRelayKeys lets a member that does not lead report a key conflict too.
func (d *Directory) watchRelayKeys(ctx context.Context) error {
	if d.mayBeNew() {
		_ = d.waitWhileRelayHasKey(ctx, true) // It fails only if ctx ends.
	}
	return nil
}

// waitWhileRelayHasKey keeps a directory that has lost its key from starting a second log.
func (d *Directory) waitWhileRelayHasKey(ctx context.Context, requiresAnswers bool) error {
	if d.node.IsNewService {
		return nil
	}
	var checks errgroup.Group
	for _, url := range d.config.RelayURLs {
		checks.Go(func() error {
			d.waitUntilRelayLacksKey(ctx, url, requiresAnswers)
			return ctx.Err()
		})
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	d.recovery.keyConflict.Store(nil)
	d.recovery.silentRelay.Store(nil)
	return nil
}

func (d *Directory) waitUntilRelayLacksKey(ctx context.Context, url string, requiresAnswer bool) {
	for warnedAt := time.Now(); ctx.Err() == nil && d.machine.signer.Load() == nil; _ = syncutil.Sleep(ctx, firstAnswerRetryDelay, nil) {
		key, err := d.fetchCopyKey(ctx, url)
		switch {
		case key != "":
			requiresAnswer = true
			conflict := fmt.Sprintf("the relay %s has a signed log, but this directory has no key; restore a backup that has it, or start with "+
				"--rebuild-key-file; for a new network, empty that relay's data directory, or pass --new-service", url)
			d.recovery.keyConflict.Store(&conflict)
			_ = syncutil.Sleep(ctx, copyRetryDelay, nil)
		case err == nil || !requiresAnswer || keepsNoCopy(err):
			return
		default:
			d.recovery.silentRelay.Store(new(fmt.Sprintf("this directory has no key, and starts a new log only once the relay %s "+
				"confirms that it has none; start that relay, or remove its --relay (%.200v)", url, err)))
		}
		if time.Since(warnedAt) > recoveryWarningInterval && !d.isCurrent() {
			warnedAt = time.Now()
			d.node.Logger.Error("the directory does not answer", "reason", d.newRecoveringError())
		}
	}
}

// keepsNoCopy reports whether err is the response of a standard relay, or of one from before signed logs.
func keepsNoCopy(err error) bool {
	refusal, isResponse := errors.AsType[*xrpc.Error](err)
	return isResponse && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusNotImplemented)
}
