package directory

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
)

// maxSubmissionBytes leaves room for indentation and escapes around the largest operation.
const maxSubmissionBytes = 64 << 10

// submissionPolicy bounds what one address adds to a log that is kept forever. A host submits the
// operations of all its accounts from one address, so the count is far above what one user needs.
// Invalid operations count too, because each can cost a signature verification.
const submissionPolicyID = "operations-per-address"

// DefaultRateLimits are those of a directory that is open to the internet.
var DefaultRateLimits = ratelimit.Policies{submissionPolicyID: {Name: "operations from one address", Count: 10_000, Interval: time.Hour}}

func (d *Directory) serveSubmission(w http.ResponseWriter, r *http.Request) error {
	err := d.submit(w, r)
	switch {
	case err == nil:
		d.submissions.WithLabelValues("accepted").Inc()
		w.WriteHeader(http.StatusOK)
	case xrpc.ToError(err).Status < http.StatusInternalServerError:
		d.submissions.WithLabelValues("rejected").Inc()
	default:
		d.submissions.WithLabelValues("failed").Inc()
	}
	return err
}

func (d *Directory) submit(w http.ResponseWriter, r *http.Request) error {
	if err := d.Group.CheckGrowth(); err != nil {
		return err
	}
	if err := d.submissionLimiter.Take(ratelimit.GetClientKey(r), 1); err != nil {
		return err
	}
	hash, err := parsePathDID(r)
	if err != nil {
		return err
	}
	body, err := xrpc.ReadBody(r, maxSubmissionBytes)
	if err != nil {
		return err
	}
	operation, err := plc.ParseOperation(body)
	if err == nil {
		err = operation.CheckLimits()
	}
	if err != nil {
		return xrpc.InvalidRequest("%v", err)
	}
	if err := d.waitUntilCurrent(r.Context(), maxRecoveryWait); err != nil {
		return err
	}
	proposed := submission{DID: hash.DID(), IfMatch: r.Header.Get("If-Match"), parsed: operation}
	if err := d.appendOperation(r.Context(), hash, proposed); err != nil {
		return err
	}
	if err := d.waitUntilAcknowledgeable(r.Context(), hash, operation); err != nil {
		return err
	}
	if err := d.waitForFormerHost(r.Context(), hash, operation); err != nil {
		return err
	}
	w.Header().Set("ETag", formatETag(operation.CID))
	return nil
}

// appendOperation completes proposed, and succeeds without effect if its operation is in force.
func (d *Directory) appendOperation(ctx context.Context, hash plc.DIDHash, proposed submission) error {
	operation := proposed.parsed
	chain, err := d.readChainFor(ctx, hash, operation)
	if err != nil || containsOperation(chain, operation) {
		return err
	}
	if err := d.checkWitnesses(); err != nil && operation.Prev.Defined() {
		return err
	}
	proposed.ReceivedAtMs = d.readTimestamp()
	if err := d.checkClockWithRelays(ctx, proposed.ReceivedAtMs); err != nil {
		return err
	}
	if proposed.Signer, err = d.findSigner(ctx, chain, proposed.DID, operation); err != nil {
		return err
	}
	if isRateLimited(chain, operation, proposed.Signer) {
		if err := d.readLocal(func(current state) error { return current.checkOperationRate(hash, proposed.ReceivedAtMs) }); err != nil {
			return err
		}
	}
	if proposed.Operation, err = operation.MarshalJSON(); err != nil {
		return err
	}
	return d.proposeSubmission(ctx, proposed)
}

// isRateLimited exempts a genesis, a recovery, and what follows the recovery from a flood of operations: the first few
// that the rotation key of the highest priority signs.
func isRateLimited(chain plc.Chain, operation *plc.Operation, signer string) bool {
	const maxExemptChainLength = 16
	if len(chain) == 0 || operation.Prev != chain.Head() {
		return false
	}
	return len(chain) > maxExemptChainLength || signer != chain[len(chain)-1].RotationKeys[0]
}

// checkOperationRate applies MaxOperationsPerWindow to nullified operations too. The holder of two rotation keys could
// otherwise grow an audit log without limit, by nullifying their own operations.
func (s state) checkOperationRate(hash plc.DIDHash, nowMs int64) error {
	seq, _, err := s.getIdentity(hash)
	for count := 1; err == nil && seq != 0; count++ {
		var stored storedEntry
		stored, err = s.getEntry(seq)
		remaining := plc.RecoveryWindow - time.Duration(nowMs-stored.CreatedAtMs)*time.Millisecond
		if err != nil || remaining < 0 || stored.PreviousSeq == 0 {
			break
		}
		if count == MaxOperationsPerWindow {
			refusal := xrpc.NewError(http.StatusTooManyRequests, "RateLimitExceeded",
				"%s has had %d operations in 72 hours, which is the limit", hash.DID(), MaxOperationsPerWindow)
			refusal.RetryAfter = remaining + time.Millisecond
			return refusal
		}
		seq = stored.PreviousSeq
	}
	return err
}

// readChainFor returns the chain against which to verify operation. A genesis
// names its own keys, so it is spared the read barrier.
func (d *Directory) readChainFor(ctx context.Context, hash plc.DIDHash, operation *plc.Operation) (chain plc.Chain, err error) {
	if !operation.Prev.Defined() && operation.DID() == hash.DID() {
		return nil, nil
	}
	err = d.readLatest(ctx, func(current state) (err error) {
		_, chain, err = current.getIdentity(hash)
		return err
	})
	if err == nil && len(chain) == 0 && operation.Prev.Defined() {
		err = newNotRegisteredError(hash)
	}
	return chain, err
}

func (d *Directory) findSigner(ctx context.Context, chain plc.Chain, did ids.DID, operation *plc.Operation) (string, error) {
	keys, err := chain.FindAuthorizedKeys(did, operation)
	if err != nil {
		return "", xrpc.InvalidRequest("%v", err)
	}
	signer, err := d.signers.findSigner(ctx, operation, keys)
	if err == nil && signer == "" {
		return "", xrpc.InvalidRequest("the signature is not from one of the authorized rotation keys %v", keys)
	}
	return signer, err
}

// startCommand proposes a command, which is applied once it is archived unless a restored directory can do without it.
func (d *Directory) startCommand(proposed *command) (*replication.Proposal, error) {
	encoded, err := json.Marshal(proposed)
	if err != nil {
		return nil, err
	}
	if proposed.Witnessed != nil || proposed.EndsRebuild {
		return d.Propose(encoded, proposed), nil
	}
	return d.ProposeArchived(encoded, proposed), nil
}

func (d *Directory) propose(ctx context.Context, proposed *command) error {
	proposal, err := d.startCommand(proposed)
	if err != nil {
		return err
	}
	return waitForCommand(ctx, proposal)
}

// proposeUntilArchived is propose for a command of the leader's own, which waits out an outage of the archive.
func (d *Directory) proposeUntilArchived(ctx context.Context, proposed *command) error {
	err := d.propose(ctx, proposed)
	for replication.IsArchiveRefusal(err) && syncutil.Sleep(ctx, copyRetryDelay, nil) == nil {
		err = d.propose(ctx, proposed)
	}
	return err
}

// waitForCommand returns the error that rejects a command, or the failure of its proposal.
func waitForCommand(ctx context.Context, proposal *replication.Proposal) error {
	result, err := proposal.Wait(ctx)
	if rejection, ok := result.(error); ok {
		return rejection
	}
	return err
}
