package relaycost

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/eventlog"
)

const (
	emptyPhase = iota
	firstPhase // One commit without operations for each account.
	measuredPhase
	phaseCount
)

const (
	hostCount = 6
	// Every repository starts with the same baseRecordCount records. That depth makes frames of about 5 KB.
	baseRecordCount = 9000
	// Activity is lognormal, as in the workload files.
	activitySigma, maxActivity = 1.5, 200
)

type account struct {
	did   ids.DID
	key   signing.PrivateKey
	head  repo.Head
	nodes mst.BlockMap // Those that the base tree lacks.
}

func getLogPath(hostIndex, phase int) string {
	return filepath.Join(*dataDirectory, fmt.Sprintf("host-%d-phase-%d", hostIndex, phase))
}

func openLog(b *testing.B, hostIndex, phase int) *eventlog.Log {
	log, err := eventlog.Open(eventlog.Options{Dir: getLogPath(hostIndex, phase)})
	check(b, err)
	b.Cleanup(func() { _ = log.Close() })
	return log
}

func newLike(random *rand.Rand) repo.Write {
	path := "app.bsky.feed.like/" + ids.NewTID(time.UnixMicro(1_700_000_000_000_000+random.Int64N(1e14)), 0).String()
	return repotest.Put(path, map[string]any{
		"createdAt": "2026-01-01T00:00:00.000Z",
		"subject":   map[string]any{"uri": "at://did:plc:aaaaaaaaaaaaaaaaaaaaaaaa/" + path, "cid": cid.SumCBOR([]byte(path)).String()},
	})
}

// generateCommits registers the accounts and writes the hosts' logs.
func generateCommits(b *testing.B, directory *node) {
	accounts := registerAccounts(b, directory)
	base, random := repotest.NewNamed("base"), rand.New(rand.NewPCG(1, 1))
	for range baseRecordCount {
		base.Apply(newLike(random))
	}
	var hosts errgroup.Group
	for hostIndex := range hostCount {
		first, measured := openLog(b, hostIndex, firstPhase), openLog(b, hostIndex, measuredPhase)
		hosts.Go(func() error { return writeLogs(first, measured, accounts[hostIndex], base) })
	}
	check(b, hosts.Wait())
}

// registerAccounts returns the accounts of each host, and logs the directory's rate.
func registerAccounts(b *testing.B, directory *node) (accounts [hostCount][]account) {
	const connectionCount = 256
	for hostIndex := range accounts {
		accounts[hostIndex] = make([]account, *accountCount/hostCount+1)
	}
	client, rotationKey := plc.Client{HTTP: netclient.NewUnguarded().HTTP(), BaseURL: directory.url}, signing.GenerateK256()
	startedAt, startCPU := time.Now(), directory.readCPUMicroseconds()
	var nextIndex atomic.Int64
	var workers errgroup.Group
	for range connectionCount {
		workers.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index/hostCount < len(accounts[0]); index = int(nextIndex.Add(1)) - 1 {
				key, hostURL := signing.GenerateK256(), formatURL(hostPortOffset+index%hostCount)
				genesis, err := plc.NewGenesis(plc.NewData(key.Public(), fmt.Sprintf("user%d.test", index), hostURL, rotationKey.Public()), rotationKey)
				if err == nil {
					accounts[index%hostCount][index/hostCount] = account{did: genesis.DID(), key: key}
					err = client.Submit(b.Context(), genesis.DID(), genesis)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	check(b, workers.Wait())
	count := float64(*accountCount)
	fmt.Printf("directory: %.0f operations/s, %.0f µs of CPU each\n", count/time.Since(startedAt).Seconds(), (directory.readCPUMicroseconds()-startCPU)/count)
	return accounts
}

func writeLogs(first, measured *eventlog.Log, accounts []account, base *repotest.Repo) error {
	random := rand.New(rand.NewPCG(2, 2))
	cumulativeActivity, totalActivity := make([]float64, len(accounts)), 0.0
	for index := range accounts {
		accounts[index].head.Commit.Data, accounts[index].head.Commit.Rev = base.Head.Commit.Data, base.Head.Commit.Rev
		if err := accounts[index].appendCommit(first, base); err != nil {
			return err
		}
		totalActivity += min(maxActivity, math.Exp(activitySigma*random.NormFloat64()-activitySigma*activitySigma/2))
		cumulativeActivity[index] = totalActivity
	}
	if err := measured.Reset(first.AppendedSeq()); err != nil {
		return err
	}
	for range *commitCount / hostCount {
		index, _ := slices.BinarySearch(cumulativeActivity, random.Float64()*totalActivity)
		if err := accounts[index].appendCommit(measured, base, newLike(random)); err != nil {
			return err
		}
	}
	if err := first.Commit(); err != nil {
		return err
	}
	return measured.Commit()
}

func (a *account) appendCommit(log *eventlog.Log, base *repotest.Repo, writes ...repo.Write) error {
	previous := &a.head.Commit
	built, err := repo.BuildCommit(repo.CommitRequest{
		DID: a.did, Rev: max(ids.NewTID(time.Now(), 0), previous.Rev+1), Key: a.key, Writes: writes,
		Prev: a.head.CID, Since: previous.Rev, PrevData: previous.Data,
		Nodes: mst.SourceFunc(func(id cid.CID) ([]byte, error) {
			if block, found := a.nodes[id]; found {
				return block, nil
			}
			return base.Nodes.GetBlock(id)
		}),
	})
	if err != nil {
		return err
	}
	if a.head = built.Head; a.nodes == nil {
		a.nodes = mst.BlockMap{}
	}
	a.nodes.Apply(built.Nodes)
	event := built.NewEvent(log.AppendedSeq()+1, time.Now())
	if err := log.Append(eventlog.Event{Seq: log.AppendedSeq() + 1, Tag: uint16(a.did.Slot()), Payload: event.Append(nil)}); err != nil {
		return err
	}
	if log.UnsyncedBytes() > 16<<20 {
		return log.Commit()
	}
	return nil
}
