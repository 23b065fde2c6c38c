package hostcost

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// accountClass is a range of the accounts, which follows those of the previous classes.
type accountClass struct {
	endFraction float64
	recordCount int
	writeShare  float64
}

// With a million accounts, 100 take 65% of the writes, and 15% go to accounts that are almost never cached.
var accountClasses = []accountClass{{0.0001, 100_000, 0.65}, {0.02, 200, 0.2}, {1, 3, 0.15}}

func (c accountClass) getEndIndex(accountCount int) int {
	return max(1, int(c.endFraction*float64(accountCount)))
}

type account struct {
	DID       string `json:"did"`
	AccessJwt string `json:"accessJwt"`
}

func selectAccount(accounts []account, random *rand.Rand) account {
	startIndex, remainder := 0, random.Float64()
	for _, class := range accountClasses {
		endIndex := class.getEndIndex(len(accounts))
		if remainder -= class.writeShare; remainder < 0 {
			return accounts[startIndex+random.IntN(endIndex-startIndex)]
		}
		startIndex = endIndex
	}
	return accounts[0]
}

// loadPopulation returns the accounts of an earlier run, or creates them.
func (n *network) loadPopulation() (accounts []account) {
	path := filepath.Join(n.directory, "accounts.gob")
	if file, err := os.Open(path); err == nil {
		n.check(errors.Join(gob.NewDecoder(file).Decode(&accounts), file.Close()))
		return accounts
	}
	startCPU := n.readCPUMicroseconds()
	accounts = n.createAccounts(*accountCount)
	signupCPU, startIndex, recordCount := n.readCPUMicroseconds(), 0, 0
	for _, class := range accountClasses {
		members := accounts[startIndex:class.getEndIndex(len(accounts))]
		n.createRecords(members, class.recordCount)
		startIndex, recordCount = startIndex+len(members), recordCount+len(members)*class.recordCount
	}
	n.Logf("host CPU: %.0f µs per signup, %.1f µs per loaded record",
		(signupCPU-startCPU)/float64(len(accounts)), (n.readCPUMicroseconds()-signupCPU)/float64(recordCount))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	n.check(err)
	n.check(errors.Join(gob.NewEncoder(file).Encode(accounts), file.Close()))
	return accounts
}

func (n *network) runInParallel(count int, run func(index int) error) {
	var nextIndex atomic.Int64
	workers, ctx := errgroup.WithContext(n.Context())
	for range connectionCount {
		workers.Go(func() (err error) {
			for index := int(nextIndex.Add(1)) - 1; index < count && err == nil && ctx.Err() == nil; index = int(nextIndex.Add(1)) - 1 {
				err = run(index)
			}
			return err
		})
	}
	n.check(workers.Wait())
}

func (n *network) createAccounts(count int) []account {
	description, err := hostapi.Client{XRPC: xrpc.Client{HTTP: http.DefaultClient, BaseURL: n.members[0].URL}}.DescribeServer(n.Context())
	n.check(err)
	accounts, firstIndex := make([]account, count), int(n.sumMetric(n.Context(), "host_accounts"))
	n.runInParallel(count, func(index int) error {
		body := fmt.Appendf(nil, `{"handle":"user%d%s"}`, firstIndex+index, description.AvailableUserDomains[0])
		response, err := n.callProcedure("com.atproto.server.createAccount", "", body)
		if err != nil {
			return err
		}
		return json.Unmarshal(response, &accounts[index])
	})
	return accounts
}

// createRecords gives each account the records with the indexes below recordCount.
func (n *network) createRecords(accounts []account, recordCount int) {
	n.runInParallel(len(accounts), func(accountIndex int) error {
		owner, random := accounts[accountIndex], rand.New(rand.NewPCG(uint64(accountIndex), uint64(recordCount)))
		for start := 0; start < recordCount; start += firehose.MaxOps {
			var writes []byte
			for index := start; index < min(start+firehose.MaxOps, recordCount); index++ {
				writes = appendBatchWrite(writes, "create", owner, index)
				writes = append(appendRecord(append(writes, `,"value":`...), selectCollection(index), random), "},"...)
			}
			if err := n.applyWrites(owner, writes); err != nil {
				return err
			}
		}
		return nil
	})
}

// appendBatchWrite leaves the write's object open.
func appendBatchWrite(writes []byte, action string, owner account, recordIndex int) []byte {
	const firstKeyTime = 1_700_000_000
	key := ids.NewTID(time.Unix(firstKeyTime+int64(recordIndex)*60, 0), uint(owner.DID[len(owner.DID)-1]))
	return fmt.Appendf(writes, `{"$type":"com.atproto.repo.applyWrites#%s","collection":%q,"rkey":"%s"`, action, selectCollection(recordIndex), key)
}

// deleteRecord takes one write in the form of applyWrites.
func (n *network) deleteRecord(owner account, write []byte) error {
	_, err := n.callProcedure("com.atproto.repo.deleteRecord", owner.AccessJwt, fmt.Appendf(nil, `{"repo":%q,%s`, owner.DID, write[1:len(write)-1]))
	return err
}

// applyWrites takes writes that each end with a comma.
func (n *network) applyWrites(owner account, writes []byte) error {
	body := fmt.Appendf(nil, `{"repo":%q,"writes":[%s]}`, owner.DID, writes[:len(writes)-1])
	_, err := n.callProcedure("com.atproto.repo.applyWrites", owner.AccessJwt, body)
	return err
}

func (n *network) createRecord(owner account, random *rand.Rand) error {
	collection := selectCollection(random.IntN(collectionCycle))
	body := fmt.Appendf(make([]byte, 0, 1024), `{"repo":%q,"collection":%q,"record":`, owner.DID, collection)
	_, err := n.callProcedure("com.atproto.repo.createRecord", owner.AccessJwt, append(appendRecord(body, collection, random), '}'))
	return err
}

const (
	likeCollection   = "app.bsky.feed.like"
	postCollection   = "app.bsky.feed.post"
	repostCollection = "app.bsky.feed.repost"
	followCollection = "app.bsky.graph.follow"
	collectionCycle  = 20
)

// selectCollection gives 75% likes, 10% posts, 10% reposts and 5% follows.
func selectCollection(recordIndex int) string {
	switch recordIndex % collectionCycle {
	case 0, 10:
		return postCollection
	case 2, 12:
		return repostCollection
	case 5:
		return followCollection
	}
	return likeCollection
}

func appendRecord(body []byte, collection string, random *rand.Rand) []byte {
	subject := cid.SumCBOR(fmt.Append(nil, random.Uint64())).String()
	did := "did:plc:" + subject[len(subject)-24:]
	body = fmt.Appendf(body, `{"$type":%q,"createdAt":%q,`, collection, time.Now().UTC().Format("2006-01-02T15:04:05.000Z"))
	switch collection {
	case postCollection:
		return fmt.Appendf(body, `"langs":["en"],"text":%q}`, strings.Repeat(subject[40:]+" ", 1+random.IntN(14)))
	case followCollection:
		return fmt.Appendf(body, `"subject":%q}`, did)
	}
	return fmt.Appendf(body, `"subject":{"uri":"at://%s/%s/%s","cid":%q}}`, did, postCollection, ids.TID(random.Uint64()>>2), subject)
}
