package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// The directory shows which accounts a state lacks altogether: all of them on an empty disk, and the latest ones in a backup.

// scanDirectory passes visit each identity that an operation after cursor has pointed at this host, and advances cursor.
func (s *Service) scanDirectory(ctx context.Context, cursor *int64, visit func(ids.DID) error) error {
	name := []byte(netclient.Hostname(s.PublicURL))
	for {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := s.Directory.Export(pageContext, plc.ExportRequest{After: *cursor, Count: plc.MaxExportCount})
		if cancel(); err != nil || len(page.Lines) == 0 {
			return err
		}
		var entry plc.Entry
		for index, line := range page.Lines {
			if index < len(page.Lines)-1 && !bytes.Contains(bytes.ToLower(line), name) {
				continue
			}
			if err := json.Unmarshal(line, &entry); err != nil {
				return fmt.Errorf("decoding an entry of %s/export: %w", s.Directory.BaseURL, err)
			}
			if operation, _, err := entry.Parse(); err == nil && s.isNamedBy(operation.Data) {
				if err := visit(entry.DID); err != nil {
					return err
				}
			}
		}
		if entry.Seq <= *cursor {
			return fmt.Errorf("%s/export has seq=%d after seq=%d", s.Directory.BaseURL, entry.Seq, *cursor)
		}
		*cursor = entry.Seq
	}
}

// createService starts the first term, unless the empty disk belongs to a host that exists.
func (s *Service) createService(ctx context.Context) error {
	if err := s.CheckIsNew(ctx); err != nil {
		return err
	}
	// A relay may have seqs of an earlier host at this URL.
	term := state.Command{MinSeq: s.Committer.Clock.Now().UnixMicro()}
	if err := s.noteStoreIdentity(&term); err != nil {
		return err
	}
	if err := s.Store.StartTerm(ctx, &term); err != nil {
		return err
	}
	if _, err := s.updateRecord(ctx, nil, func(record) record {
		return s.setArchiveMode(record{Phase: PhaseServing, RelayURLs: s.relayURLs})
	}); err != nil {
		return err
	}
	// No identity may name a rotation key that a restore would lack.
	if err := s.Store.Group.WaitUntilArchived(ctx); err != nil {
		return err
	}
	return s.Store.Group.ConfirmCurrent(ctx)
}

// CheckIsNew fails if the directory or a relay knows a host at this URL, or if ctx ends.
func (s *Service) CheckIsNew(ctx context.Context) error {
	if s.IsNewService || s.isKnownNew.Load() {
		return nil
	}
	var cursor int64
	const advice = "the data directory is empty, and the host cannot tell yet whether it is new (start the directory, or pass --new-service)"
	startedAt := time.Now()
	err := s.repeatUntilDone(ctx, advice, func() error {
		err := s.checkPeersLackHost(ctx, &cursor)
		if s.Archive != nil && !isFatal(err) && time.Since(startedAt) > directoryTimeout {
			return nil // The archive has no record of the host, so the directory is only a second check.
		}
		return err
	})
	s.isKnownNew.Store(err == nil)
	return err
}

// checkPeersLackHost needs the directory's answer, since every account is there, and takes that of each relay that responds.
func (s *Service) checkPeersLackHost(ctx context.Context, cursor *int64) error {
	refuse := func(evidence string, args ...any) error {
		return fatalError{fmt.Errorf("the data directory is empty, but %s; restore the host with `mumble restore`, or pass --new-service to give up its accounts",
			fmt.Sprintf(evidence, args...))}
	}
	for _, status := range relays.FetchStatuses(ctx, s.Node, s.relayURLs, nil) {
		if status.AccountCount > 0 {
			return refuse("relay %s has %d accounts of %s", status.URL, status.AccountCount, s.PublicURL)
		}
	}
	headContext, cancel := context.WithTimeout(ctx, directoryclient.Timeout)
	defer cancel()
	if headSeq, err := s.Directory.FetchHeadSeq(headContext); headSeq == 0 { // The log of a standard directory is too long to read.
		return err
	}
	return s.scanDirectory(ctx, cursor, func(did ids.DID) error { return refuse("the directory has %s on %s", did, s.PublicURL) })
}

// recreateLostAccounts adds each account that a relay has and the state lacks, so that its commits are recovered. It has
// no credential, and a key that its activation publishes.
func (c *comparison) recreateLostAccounts(ctx context.Context, statuses []relays.Status) error {
	isBehind := slices.ContainsFunc(statuses, func(status relays.Status) bool { return c.record.acceptsStatus(status.GetReceivedSeq()) })
	if !isBehind {
		return nil
	}
	row, err := c.Store.ReadRow(state.DirectoryCursorKey)
	cursor, _ := strconv.ParseInt(string(row), 10, 64) // An absent row gives 0.
	unknown := make(map[ids.DID]bool)
	if err := cmp.Or(err, c.scanDirectory(ctx, &cursor, func(did ids.DID) error {
		if c.Store.GetRepo(did) == nil {
			unknown[did] = true
		}
		return nil
	})); err != nil {
		return fmt.Errorf("reading the directory's latest identities: %w", err)
	}
	found := make(map[ids.DID]hostapi.SignedHead) // A report that the account is inactive prevails.
	for _, status := range statuses {
		for dids := range slices.Chunk(slices.Sorted(maps.Keys(unknown)), pageSize) {
			heads, err := fetchRelayHeads(ctx, hostapi.NewClient(c.Network.HTTP(), status.URL), dids)
			if err != nil {
				return fmt.Errorf("relay %s: %w", status.URL, err)
			}
			for index, head := range heads {
				if head.Rev != 0 && head.Status != hostapi.StatusDeleted && (found[dids[index]].Rev == 0 || isInactive(head.Head)) {
					found[dids[index]] = head
				}
			}
		}
	}
	for _, did := range slices.Sorted(maps.Keys(found)) {
		if err := c.recreateAccount(ctx, did, found[did]); err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) recreateAccount(ctx context.Context, did ids.DID, relayHead hostapi.SignedHead) error {
	history, err := c.FetchHistory(ctx, did)
	if err != nil || !c.isNamedBy(history.Head().Data) {
		return err
	}
	// A sign-up can fail after its genesis operation, but no commit with that operation's key is published then.
	genesis := history.Operations[0]
	signed, decodeErr := repo.DecodeHead(relayHead.Block)
	key, keyErr := signing.ParseDIDKey(genesis.Data.SigningKey())
	if genesis.Signer == c.Store.GetSecrets().PublicRotationKey.DIDKey() && errors.Join(decodeErr, keyErr) == nil && signed.Commit.Verify(key) == nil {
		err = c.noteProof(ctx)
	}
	if err != nil || !c.record.Cause.lacksPrivateState() {
		return err
	}
	c.Logger.Error("the state lacks the account, so only its repository is recovered; it needs a new password and an activation", "did", did)
	_, err = c.Committer.Update(did, func(change *commit.Change) error {
		change.Account = &state.Account{DID: did, PasswordHash: disabledPasswordHash}
		handle := history.Head().Data.Handle()
		holder, err := c.Store.ReadRow(state.HandleKey(handle))
		if holder == nil && strings.HasSuffix(handle, c.HandleDomain) { // Its owner sets one of another domain again.
			change.Account.Handle = handle
		}
		change.Head, change.IsRecovery = new(state.Head), true
		change.Set(buildRecreatedKey(did), []byte{1})
		return cmp.Or(err, change.Account.Apply(handover.Created{Key: signing.GenerateK256()}), applyReportedStatus(change.Account, relayHead.Head))
	})
	return err
}

// buildRecreatedKey returns the key that lists an account of recreateAccount.
func buildRecreatedKey(did ids.DID) []byte { return state.MetadataKey("recreated " + string(did)) }
