package indexertest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxWritesPerCommit is the limit of com.atproto.repo.applyWrites.
const maxWritesPerCommit = 200

// Network is a directory and a host in the test's process, and a model of what was written to the
// host. An indexer reads the host's stream as its relay.
type Network struct {
	*Model
	Directory *identitytest.Directory
	Host      *hosttest.Host
	Accounts  []*hosttest.Account
	Random    *rand.Rand

	t testing.TB
}

// StartNetwork starts a network without accounts.
func StartNetwork(t testing.TB) *Network {
	directory := identitytest.Start(t)
	return &Network{Model: NewModel(), Directory: directory, Host: hosttest.Start(t, directory.URL), Random: rand.New(rand.NewPCG(1, 2)), t: t}
}

// CreateAccounts signs up count accounts.
func (n *Network) CreateAccounts(count int) {
	for range count {
		account := n.Host.CreateAccount(fmt.Sprint("user", len(n.Accounts)))
		n.Accounts = append(n.Accounts, account)
		n.AddRepository(account.DID)
	}
}

// WriteRecords changes up to count random paths of an account, out of about 4*keyCount.
func (n *Network) WriteRecords(account *hosttest.Account, count, keyCount int) {
	n.t.Helper()
	repository := n.Repositories[account.DID]
	for ; count > 0; count -= maxWritesPerCommit {
		var writes []any
		isWritten := make(map[string]bool)
		for range min(count, maxWritesPerCommit) {
			if path := NewPath(n.Random, keyCount); !isWritten[path] {
				isWritten[path], writes = true, append(writes, n.newWrite(repository, path))
			}
		}
		if _, err := account.Write(n.t.Context(), "applyWrites", map[string]any{"writes": writes}); err != nil {
			n.t.Fatal(err)
		}
	}
}

func (n *Network) newWrite(repository *Repository, path string) map[string]any {
	collection, recordKey, _ := strings.Cut(path, "/")
	write := map[string]any{"$type": "com.atproto.repo.applyWrites#create", "collection": collection, "rkey": recordKey}
	if _, exists := repository.Records[path]; exists && n.Random.IntN(2) == 0 {
		write["$type"] = "com.atproto.repo.applyWrites#delete"
		delete(repository.Records, path)
		return write
	} else if exists {
		write["$type"] = "com.atproto.repo.applyWrites#update"
	}
	fields := NewRecord(n.Random, path)
	repository.Put(path, fields)
	write["value"] = fields
	return write
}

// WriteCommits makes count small commits to random active accounts.
func (n *Network) WriteCommits(count int) {
	n.t.Helper()
	for count > 0 {
		if account := n.Accounts[n.Random.IntN(len(n.Accounts))]; n.Repositories[account.DID].IsActive {
			n.WriteRecords(account, 1+n.Random.IntN(6), 16)
			count--
		}
	}
}

// SetActive deactivates or reactivates an account.
func (n *Network) SetActive(account *hosttest.Account, isActive bool) {
	n.t.Helper()
	if isActive {
		n.callHost(account, "com.atproto.server.activateAccount")
	} else {
		n.callHost(account, "com.atproto.server.deactivateAccount")
	}
	n.Repositories[account.DID].IsActive = isActive
}

// DeleteAccount deletes an account on its host.
func (n *Network) DeleteAccount(account *hosttest.Account) {
	n.t.Helper()
	if err := n.Host.NewAdminClient().Procedure(n.t.Context(), "com.atproto.admin.deleteAccount", map[string]any{"did": account.DID}, nil); err != nil {
		n.t.Fatal(err)
	}
	n.AddRepository(account.DID).IsActive = false
}

// RotateKey starts a new identity epoch of an account.
func (n *Network) RotateKey(account *hosttest.Account) {
	n.t.Helper()
	n.callHost(account, hostapi.MethodRotateSigningKey)
}

func (n *Network) callHost(account *hosttest.Account, nsid string) {
	n.t.Helper()
	if err := account.Client.Procedure(n.t.Context(), nsid, struct{}{}, nil); err != nil {
		n.t.Fatal(err)
	}
}

// CheckPartition compares a partition with its part of the model.
func (n *Network) CheckPartition(partition viewstate.Partition) error {
	return n.SelectSlots(partition.Slots()).Check(n.Random, func(query viewstate.Query) (viewstate.Result, error) {
		response, err := partition.Fill(n.t.Context(), viewstate.FeedPosition{}, []viewstate.Query{query})
		if err != nil {
			return viewstate.Result{}, err
		}
		if response.Results[0].IsUnconfirmed {
			return viewstate.Result{}, fmt.Errorf("%w: %s is unconfirmed", viewstate.ErrUnavailable, query.DID)
		}
		return response.Results[0], response.Results[0].Err
	})
}

// WaitUntilConverged waits until routing has the given slot ranges, each of which matches the model.
func (n *Network) WaitUntilConverged(routing *viewstate.Routing, expected ...ids.SlotRange) {
	n.t.Helper()
	daemontest.WaitUntil(n.t, "the partitions match the model", func() error {
		partitions := routing.Table().Partitions()
		if len(partitions) != len(expected) {
			return fmt.Errorf("the routing table has %d partitions, expected %v", len(partitions), expected)
		}
		for index, partition := range partitions {
			if partition.Slots() != expected[index] {
				return fmt.Errorf("partition %d has slots %s, expected %s", index, partition.Slots(), expected[index])
			}
			if err := n.CheckPartition(partition); err != nil {
				return err
			}
		}
		return nil
	})
}
