package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// GetHeads implements remote.Exporter.
func (x *Indexer) GetHeads(ctx context.Context, dids []ids.DID) ([]hostapi.SignedHead, error) {
	snapshot, err := x.openFillSnapshot(ctx, viewstate.FeedPosition{})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	unconfirmed, err := repostore.LoadUnconfirmed(snapshot)
	heads := make([]hostapi.SignedHead, len(dids))
	turns := scheduler.NewContextTurns(ctx)
	defer turns.Release()
	for index := 0; index < len(dids) && err == nil; index++ {
		if err = turns.Take(ctx, scheduler.Bulk); err == nil {
			heads[index], err = x.loadExportedHead(snapshot, unconfirmed, dids[index])
		}
	}
	return heads, err
}

// loadExportedHead returns a head that is Active only if the account is confirmed and visible. Unless its host has hidden it, it
// has a Block all the same, which proves to a restored host that it has signed that revision.
func (x *Indexer) loadExportedHead(reader writeback.Reader, unconfirmed repostate.Unconfirmed, did ids.DID) (hostapi.SignedHead, error) {
	head := hostapi.SignedHead{Head: hostapi.Head{DID: did, Status: hostapi.StatusNotFound}}
	account, err := repostore.LoadSignedAccount(reader, did)
	if account == nil {
		if !unconfirmed.IsEmpty() && x.isUnfetched(unconfirmed, did) {
			head.Status, head.MayBeLost = hostapi.StatusDesynchronized, unconfirmed.HasLostAccounts()
		}
		return head, err
	}
	if account.Commit.Defined() {
		head.Rev, head.Commit = account.Rev, account.Commit
		for _, lost := range account.LostRevs.ListRanges() {
			head.LostRevs = append(head.LostRevs, hostapi.RevRange(lost))
		}
	}
	if account.Active || account.IsActiveOnHost || account.Status == hostapi.StatusDesynchronized {
		head.Block = getOwnersBlock(account)
	}
	switch {
	case account.Status == hostapi.StatusTakendown:
		head.Status, head.IsActiveOnHost = account.Status, account.IsActiveOnHost
	case unconfirmed.Contains(did, repostate.NewHostID(account.Host), true) || account.Active && (account.Withheld || !account.Commit.Defined()):
		if head.Status = hostapi.StatusDesynchronized; !account.Active && account.Status != head.Status {
			head.StoredStatus = account.Status
		}
	case !account.Active:
		head.Status = account.Status
	default:
		head.Active, head.Status, head.Block = true, "", account.Block
	}
	return head, nil
}

// getOwnersBlock returns nil if the stored records are gone, or are those of a former host.
func getOwnersBlock(account *repostore.SignedAccount) []byte {
	if account.Status == hostapi.StatusDeleted || account.SyncState == viewstate.AwaitingHost {
		return nil
	}
	return account.Block
}

// loadBlockForOwner returns nil unless the account's stored key has signed the token in ctx. A host that has lost commits
// needs them from the view that has their last copy, also if that hides them, or waits for this host's confirmation.
func (x *Indexer) loadBlockForOwner(ctx context.Context, reader writeback.Reader, did ids.DID) []byte {
	token, tokenErr := servicetoken.Parse(remote.GetOwnerToken(ctx))
	account, _ := repostore.LoadSignedAccount(reader, did) // The caller has just read it.
	if tokenErr != nil || account == nil || token.Issuer != did || token.Check(x.node.Now(), "com.atproto.sync.getRepo", string(did)) != nil {
		return nil
	}
	if !account.SigningKey.Defined() || token.VerifySignature(account.SigningKey) != nil {
		return nil
	}
	// A recovery asks with its interim key, and only it knows that no later host has the account. A restored host does
	// not ask, because getHeads gives it neither a Block nor an inactive status.
	if account.Active && account.SyncState == viewstate.AwaitingHost {
		return account.Block
	}
	return getOwnersBlock(account)
}

// checkExportable returns the error of com.atproto.sync.getRepo for a result of loadExportedHead, if it has one.
func checkExportable(head hostapi.SignedHead) error {
	name := "RepoNotFound"
	switch head.Status {
	case hostapi.StatusDesynchronized:
		return xrpc.Unavailable("the host of %s has not confirmed this view's copy of it", head.DID)
	case hostapi.StatusDeactivated:
		name = "RepoDeactivated"
	case hostapi.StatusTakendown:
		name = "RepoTakendown"
	case repostate.StatusSuspended.String():
		name = "RepoSuspended"
	}
	if !head.Active {
		return xrpc.NewError(http.StatusBadRequest, name, "this view has no active repository for %s: its status is %s", head.DID, cmp.Or(head.Status, "inactive"))
	}
	if head.Block == nil {
		return xrpc.NewError(http.StatusBadRequest, "ExportUnavailable", "an earlier release stored rev=%s of %s without its signature", head.Rev, head.DID)
	}
	return nil
}

// WriteExport implements remote.Exporter.
func (x *Indexer) WriteExport(ctx context.Context, did ids.DID, output io.Writer) error {
	// An export that another has preempted still has to return its slot.
	waitCtx, cancel := context.WithTimeout(ctx, scheduler.RequestTimeout)
	defer cancel()
	if x.exports.Acquire(waitCtx, 1) != nil {
		x.metrics.refusals.WithLabelValues("overload").Inc()
		return x.newUnavailableError(fmt.Sprintf("already has %d exports in progress on this member", remote.MaxExports))
	}
	defer x.exports.Release(1)
	snapshot, err := x.openFillSnapshot(ctx, viewstate.FeedPosition{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	unconfirmed, err := repostore.LoadUnconfirmed(snapshot)
	if err != nil {
		return err
	}
	exported, err := x.loadExportedHead(snapshot, unconfirmed, did)
	ownersBlock := x.loadBlockForOwner(ctx, snapshot, did)
	if ownersBlock != nil {
		exported.Active, exported.Status, exported.Block = true, "", ownersBlock
	}
	if err := cmp.Or(err, checkExportable(exported)); err != nil {
		return err
	}
	head, err := repo.DecodeHead(exported.Block)
	if err != nil {
		return err
	}
	export := &repoExport{ctx: ctx, scheduler: x.node.Scheduler, reader: snapshot, head: head, output: output, includesTakenDown: ownersBlock != nil}
	return errors.Join(export.run(), export.nodes.Close())
}

// repoExport reads one repository twice: for its tree, which is not stored, and then for the records between the nodes.
// It is bulk work, and holds no processor while it waits for its client.
type repoExport struct {
	ctx       context.Context
	scheduler *scheduler.Scheduler
	ticket    scheduler.Ticket
	reader    writeback.Reader
	head      repo.Head
	nodes     nodeSpool
	output    io.Writer
	// includesTakenDown exports the records that the view has taken down, instead of failing.
	includesTakenDown bool
}

func (e *repoExport) run() error {
	defer e.ticket.Release()
	if err := e.acquireTicket(); err != nil {
		return err
	}
	if err := e.buildTree(); err != nil {
		return err
	}
	return repo.WriteExport(e, e.head, &e.nodes, func(path string, _ cid.CID) ([]byte, error) {
		return repostore.LoadRecordValue(e.reader, e.head.Commit.DID, path)
	})
}

// buildTree fails unless the stored records give the signed root.
func (e *repoExport) buildTree() error {
	commit := &e.head.Commit
	var builder mst.Builder
	builder.EmitNode = func(_ cid.CID, block []byte) error { return e.nodes.addNode(builder.EmittedHeight, block) }
	if err := repostore.ScanRecords(e.reader, commit.DID, func(record viewstate.Record) error {
		if record.IsTakenDown && !e.includesTakenDown {
			return xrpc.NewError(http.StatusBadRequest, "RepoTakendown", "this view has taken down a record of %s", commit.DID)
		}
		return cmp.Or(e.ticket.Yield(e.ctx), builder.Add(record.Path, record.CID))
	}); err != nil {
		return err
	}
	root, err := builder.Finish()
	if err == nil && root != commit.Data {
		err = fmt.Errorf("the stored records of %s at rev=%s have root %s, expected the signed root %s", commit.DID, commit.Rev, root, commit.Data)
	}
	if err != nil {
		return err
	}
	return e.nodes.startReading()
}

func (e *repoExport) acquireTicket() (err error) {
	turns := scheduler.NewContextTurns(e.ctx)
	e.ticket, err = e.scheduler.Acquire(e.ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: "exports", Account: turns.GetClient()})
	return err
}

func (e *repoExport) Write(data []byte) (int, error) {
	e.ticket.Release()
	count, err := e.output.Write(data)
	if err != nil {
		return count, err
	}
	return count, e.acquireTicket()
}

// newExportHandler divides the exports among the clients of all query nodes. A node of an earlier release names none,
// so its requests count only toward the total.
func (s *server) newExportHandler() xrpc.HandlerFunc {
	serveLimited := clientlimit.LimitConcurrency("exports", remote.MaxExports/2, func(r *http.Request) []string {
		return r.URL.Query()[remote.ClientParam]
	})(s.serveExport)
	return func(w http.ResponseWriter, r *http.Request) error {
		return serveLimited(w, r.WithContext(s.node.Scheduler.WithClient(r.Context(), r.URL.Query().Get(remote.ClientParam))))
	}
}

func (s *server) serveExport(w http.ResponseWriter, r *http.Request) error {
	did, err := ids.ParseDID(r.URL.Query().Get("did"))
	if err != nil {
		return xrpc.InvalidRequest("did: %v", err)
	}
	r = r.WithContext(remote.WithOwnerToken(r.Context(), r.Header.Get(remote.OwnerTokenHeader)))
	return remote.ServeExport(w, r, s, did)
}
