package host_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// BenchmarkEndpoints times each read and write method, over HTTP, on a small and a large repository.
// Run it with -benchtime 200ms; building the large repository takes most of the time.
func BenchmarkEndpoints(b *testing.B) {
	for _, recordCount := range []int{100, 1_000_000} {
		b.Run(fmt.Sprint("records=", recordCount), func(b *testing.B) {
			f := &fixture{TB: b, directory: identitytest.Start(b)}
			f.host = hosttest.Start(b, f.directory.URL, func(h *hosttest.Host) { h.HostConfig.CacheBytes = host.DefaultCacheBytes })
			f.alice = f.host.CreateAccount("alice")
			f.createItems(f.alice, 0, recordCount)
			for _, method := range listBenchmarkMethods(f, recordCount) {
				b.Run(method.name, func(b *testing.B) {
					for b.Loop() {
						if err := method.call(); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
		})
	}
}

type benchmarkMethod struct {
	name string
	call func() error
}

func listBenchmarkMethods(f *fixture, recordCount int) []benchmarkMethod {
	random, archive, callCount := rand.New(rand.NewPCG(1, 1)), f.export(f.alice), 0
	selectKey := func() string { return fmt.Sprintf("%07d", random.IntN(recordCount)) }
	read := func(method string) benchmarkMethod {
		return benchmarkMethod{method, func() error {
			did, key := []string{string(f.alice.DID)}, []string{selectKey()}
			params := url.Values{"did": did, "repo": did, "collection": {testCollection}, "rkey": key, "cids": {cid.SumCBOR(nil).String()}}
			if method == "repo.listRecords" {
				params["cursor"] = key
			}
			if _, err := f.download(f.alice.Client, "com.atproto."+method, params); !xrpc.HasErrorName(err, "BlockNotFound") {
				return err
			}
			return nil
		}}
	}
	update := func(writeCount int) benchmarkMethod {
		return benchmarkMethod{fmt.Sprint("repo.applyWrites/random-keys=", writeCount), func() error {
			writes := make([]object, writeCount)
			for index := range writes {
				writes[index] = newBatchWrite("update", selectKey(), object{"value": random.Uint32()})
			}
			_, err := f.alice.Write(f.Context(), "applyWrites", object{"writes": writes})
			return err
		}}
	}
	signUp := func(password any) func() error {
		return func() error {
			callCount++
			_, err := f.signUp(object{"handle": f.host.FormatHandle(fmt.Sprint("user", callCount)), "password": password})
			return err
		}
	}
	return []benchmarkMethod{
		read("repo.getRecord"), read("repo.listRecords"), read("repo.describeRepo"), read("sync.getLatestCommit"), read("sync.getRecord"),
		read("sync.getRepo"), read("sync.getBlocks"), read("sync.listBlobs"), read("server.checkAccountStatus"),
		{"repo.createRecord", func() error { return f.tryPost(f.alice) }},
		update(1), update(firehose.MaxOps),
		{"server.createAccount/no-password", signUp(nil)},
		{"server.createAccount/password", signUp(testPassword)},
		{"repo.importRepo", func() error {
			return errors.Join(f.call(f.alice.Client, deactivateAccount, object{}), f.importArchive(f.alice, archive), f.call(f.alice.Client, activateAccount, nil))
		}},
	}
}
