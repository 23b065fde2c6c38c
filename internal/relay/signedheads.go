package relay

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync"
)

// backfillSignedHeads copies the signed commits of the heads that an earlier release has stored. Without one, a restored
// host does not believe that it lacks that revision.
func (r *Relay) backfillSignedHeads(ctx context.Context, hostURL string) error {
	source, _ := r.engine.GetSource(hostURL)
	if !r.storage.createdAt.IsZero() || source.IsStandard {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, computeBackfillTimeout(source))
	defer cancel()
	host := hostapi.NewClient(r.node.Network.HTTP(), hostURL)
	for cursor := ""; ; {
		page, err := host.ListRepos(ctx, cursor, hostapi.MaxBatchSize)
		if err == nil {
			err = r.copySignedHeads(ctx, host, page.Repos)
		}
		if r.lacksSeals(hostURL, err) {
			return nil
		}
		if cursor = page.Cursor; err != nil || cursor == "" {
			return err
		}
	}
}

// copySignedHeads skips a head that the host has passed, since its successor is stored with a signed commit.
func (r *Relay) copySignedHeads(ctx context.Context, host hostapi.Client, repos []hostapi.ListedRepo) error {
	var dids []ids.DID
	var heads []reposync.Head
	for _, listed := range repos {
		head, block, err := r.storage.loadSignedHead(listed.DID)
		if err != nil {
			return err
		}
		if block == nil && head.Commit.Defined() && head.Commit == listed.Head {
			dids, heads = append(dids, listed.DID), append(heads, head)
		}
	}
	if len(dids) == 0 {
		return nil
	}
	answers, err := host.GetHeads(ctx, dids)
	if err != nil {
		return err
	}
	update := r.storage.db.NewBatch()
	defer update.Close()
	for index, answer := range answers {
		if cid.SumCBOR(answer.Block) == heads[index].Commit {
			if err := update.Set([]byte(copiedCommitPrefix+dids[index]), answer.Block, nil); err != nil {
				return err
			}
		}
	}
	return update.Commit(pebble.Sync)
}
