package synthetic

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/verify"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

// checkFinalState compares the view with the hosts once the traffic has ended: the listings of a sample of accounts,
// and the head of every damaged one. An error means that the view did not converge before ctx ended.
func (g *generator) checkFinalState(ctx context.Context) error {
	random := population.NewRandom(g.definition.Seed, saltChecked, uint64(g.share.Index))
	isListed := map[dataset.Account]bool{}
	maps.Copy(isListed, g.recorded)
	for index := range g.share.Divide(g.definition.CheckedAccounts) / 3 {
		isListed[g.pickOwned(random, g.data.PickPopular)] = true // These are the likeliest to have been written.
		isListed[g.pickOwned(random, g.data.PickUniform)] = true
		if index < len(g.damage.targets) {
			isListed[g.damage.targets[random.IntN(len(g.damage.targets))].account] = true
		}
	}
	// The history is completed first, so that a timeout of the larger checks does not invalidate it.
	accounts := slices.Collect(maps.Keys(g.recorded))
	for account := range isListed {
		if !g.recorded[account] {
			accounts = append(accounts, account)
		}
	}
	for _, target := range g.damage.targets {
		if !isListed[target.account] {
			accounts = append(accounts, target.account)
		}
	}
	err := g.ForEach(ctx, "checking repositories", len(accounts), func(ctx context.Context, index int) error {
		return g.checkRepository(ctx, accounts[index], isListed[accounts[index]])
	})
	if err != nil {
		return fmt.Errorf("no convergence within %v: %w", g.definition.ConvergenceTimeout, err)
	}
	return nil
}

func (g *generator) newStatusExchange(account dataset.Account) *transport.Exchange {
	return transport.Query("social.mumble.view.getRepoStatus").Param("did", string(g.data.GetDID(account)))
}

func (g *generator) fetchRepoStatus(account dataset.Account) (status session.RepoStatus, err error) {
	exchange := g.newStatusExchange(account)
	defer exchange.Release()
	g.view.Do(exchange)
	err = exchange.Decode(&status)
	return status, err
}

func (g *generator) checkRepository(ctx context.Context, account dataset.Account, isListed bool) error {
	repository := g.getHost(account).GetRepository(account)
	head := &repository.Head
	err := session.Poll(ctx, func() error {
		status, err := g.fetchRepoStatus(account)
		if err == nil && (!status.Active || status.Commit != head.CID.String() || status.SyncState != "synchronized") {
			return fmt.Errorf("the view has %s at %+v, but its host has revision %v and commit %s", head.Commit.DID, status, head.Commit.Rev, head.CID)
		}
		return err
	})
	if err != nil {
		return err
	}
	if g.Recorder.Add("repositories_converged", 1); !isListed {
		return nil
	}
	rev, listed, err := verify.ListRecords(ctx, g.view, string(head.Commit.DID))
	if err != nil {
		return err
	}
	var expected []history.ListedRecord
	for _, record := range g.data.ListRecords(account, repository.Changes) {
		expected = append(expected, history.ListedRecord{Path: record.Path, CID: cid.SumCBOR(record.Record).String()})
	}
	if rev != head.Commit.Rev || !slices.Equal(listed, expected) {
		g.Recorder.RecordWrongAnswer("the %d listed records of %s at %v are not the host's %d at %v", len(listed), head.Commit.DID, rev, len(expected), head.Commit.Rev)
	}
	g.Recorder.Add("listings_checked", 1)
	g.Recorder.Add("records_checked", float64(len(listed)))
	if !g.recorded[account] {
		return nil
	}
	listing := &history.FinalListing{Time: history.Now(), DID: string(head.Commit.DID), Node: g.view.Name, Rev: rev.String(), Records: listed}
	err = g.view.Call(ctx, g.newStatusExchange(account), &listing.Status)
	g.History.Record(history.Event{FinalListing: listing})
	return errors.Join(err, g.recordExport(repository), g.recordIdentity(account))
}

func (g *generator) recordExport(repository *server.Repository) error {
	var archive bytes.Buffer
	if err := g.getHost(repository.Account).WriteExport(&archive, repository); err != nil {
		return err
	}
	head := &repository.Head
	g.History.Record(history.Event{FinalExport: &history.FinalExport{
		Time: history.Now(), DID: string(head.Commit.DID), Node: g.getHostName(repository.Account), Active: true,
		Head: history.Receipt{CID: head.CID.String(), Rev: head.Commit.Rev.String()}, CAR: archive.Bytes(),
	}})
	return nil
}

// recordIdentity rebuilds the audit log, which the synthetic directory does not serve. Signatures are deterministic.
func (g *generator) recordIdentity(account dataset.Account) error {
	genesis, err := g.data.BuildGenesisEntry(account)
	if err != nil {
		return err
	}
	entries := []plc.Entry{genesis}
	if g.isMigrating(account) {
		operation, err := g.signMigration()
		if err != nil {
			return err
		}
		entry, err := dataset.NewEntry(int64(g.data.Accounts)+1, genesis.DID, operation, time.Now())
		if err != nil {
			return err
		}
		entries = append(entries, entry)
	}
	auditLog, err := json.Marshal(entries)
	g.History.Record(history.Event{FinalIdentity: &history.FinalIdentity{DID: string(genesis.DID), AuditLog: auditLog}})
	return err
}
