package indexer

import (
	"context"
	"errors"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// An export needs the signature of the head, which formats before 7 did not store. The leader fetches those from the hosts
// that serve getHeads. A block is the head's only if it has its CID, so this trusts no host.
const (
	// signaturesCompleteKey is in the resume state once every host has answered.
	signaturesCompleteKey  = "viewSignaturesComplete"
	signatureScanLimit     = 20 * hostapi.MaxBatchSize
	signatureFetchTimeout  = 10 * time.Second
	maxSignatureRetryDelay = 24 * time.Hour
)

// completeSignatures returns once no reachable host can supply a missing signature.
func (s *session) completeSignatures(ctx context.Context) error {
	x := s.indexer
	for !x.hasFormat7() {
		if err := syncutil.Sleep(ctx, catalogPollInterval, nil); err != nil {
			return err
		}
	}
	if marker, err := repostore.LoadResumeStateValue(x.group.Store(), signaturesCompleteKey); err != nil || marker != nil {
		return err
	}
	for delay := time.Second; ; delay = min(2*delay, maxSignatureRetryDelay) {
		isComplete, err := s.fetchMissingSignatures(ctx)
		if err != nil {
			return err
		}
		if isComplete {
			return s.storeResumeStateEntries(ctx, repostate.ResumeStateEntry{Key: signaturesCompleteKey, Value: []byte{1}})
		}
		if err := syncutil.Sleep(ctx, delay, nil); err != nil {
			return err
		}
	}
}

// fetchMissingSignatures makes one pass over the accounts, and reports whether every host answered.
func (s *session) fetchMissingSignatures(ctx context.Context) (isComplete bool, err error) {
	isComplete = true
	isHostSkipped := make(map[string]bool)
	for after := ids.DID(""); ; {
		var unsigned []viewstate.Account
		if unsigned, after, err = repostore.ListUnsignedAccounts(s.indexer.group.Store(), after, signatureScanLimit); err != nil || after == "" {
			return isComplete, err
		}
		for hostURL, dids := range groupByHost(unsigned) {
			for start := 0; start < len(dids) && !isHostSkipped[hostURL]; start += hostapi.MaxBatchSize {
				blocks, err := s.fetchCommitBlocks(ctx, hostURL, dids[start:min(len(dids), start+hostapi.MaxBatchSize)])
				if err != nil {
					isHostSkipped[hostURL], isComplete = true, isComplete && hostapi.IsUnsupported(err)
				} else if len(blocks) > 0 {
					if err := s.waitForSpace(ctx); err != nil {
						return false, err
					}
					if err := s.executeControl(ctx, repostore.Control{CommitBlocks: blocks}); err != nil {
						return false, err
					}
				}
			}
		}
		if err := syncutil.Sleep(ctx, publishPollInterval, nil); err != nil {
			return false, err
		}
	}
}

func groupByHost(accounts []viewstate.Account) map[string][]ids.DID {
	groups := make(map[string][]ids.DID)
	for index := range accounts {
		if account := &accounts[index]; account.Host != "" {
			groups[account.Host] = append(groups[account.Host], account.DID)
		}
	}
	return groups
}

// fetchCommitBlocks returns the signed commits of a host that are the stored heads of dids.
func (s *session) fetchCommitBlocks(ctx context.Context, hostURL string, dids []ids.DID) (blocks [][]byte, err error) {
	if s.engine.Load().GetHostPolicy(hostURL).Banned {
		return nil, errors.New(hostpolicy.RestrictionBanned)
	}
	ctx, cancel := context.WithTimeout(ctx, signatureFetchTimeout)
	defer cancel()
	heads, err := hostapi.NewClient(s.indexer.node.Network.HTTP(), hostURL).GetHeads(ctx, dids)
	for _, head := range heads {
		if stored, _ := s.indexer.machine.LoadHead(s.indexer.group.Store(), head.DID); stored.Commit == cid.SumCBOR(head.Block) {
			blocks = append(blocks, head.Block)
		}
	}
	return blocks, err
}

// GetCommitBlocks returns the signed commit of each stored head of dids, or nil, whatever the account's status and the
// partition's phase. A successor copies them.
func (x *Indexer) GetCommitBlocks(ctx context.Context, dids []ids.DID) ([][]byte, error) {
	if err := x.catchUpWithLeader(ctx); err != nil {
		return nil, err
	}
	blocks := make([][]byte, len(dids))
	for index, did := range dids {
		account, err := repostore.LoadSignedAccount(x.group.Store(), did)
		if err != nil {
			return nil, err
		} else if account != nil {
			blocks[index] = account.Block
		}
	}
	return blocks, nil
}
