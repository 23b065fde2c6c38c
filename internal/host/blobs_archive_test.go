package host_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const (
	getBlob    = "com.atproto.sync.getBlob"
	uploadBlob = "com.atproto.repo.uploadBlob"
	// beyondRetention is later than the default retention of the archive, and its margin.
	beyondRetention = 25 * time.Hour
)

// blobStore is the object store of a host's archive.
type blobStore struct {
	objectstore.Store
	faults *objectstoretest.Faulty
	t      testing.TB
}

func newBlobStore(t testing.TB, store objectstore.Store) blobStore {
	return blobStore{store, objectstoretest.NewFaulty(store), t}
}

func (s blobStore) attach(h *hosttest.Host) { h.Config.Archive = archivetest.OpenLocation(s.faults) }

func isBlobKey(key string) bool { return strings.Contains(key, "/blobs/") }

// setFault leaves the archive of the log working.
func (s blobStore) setFault(fault objectstoretest.Fault) {
	s.faults.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		if isBlobKey(request.Key) {
			return fault
		}
		return objectstoretest.Fault{}
	})
}

func (s blobStore) listKeys() (keys []string) {
	for info, err := range s.List(s.t.Context(), "", "") {
		if err != nil {
			s.t.Fatal(err)
		}
		if isBlobKey(info.Key) {
			keys = append(keys, info.Key)
		}
	}
	return keys
}

func (s blobStore) expectCount(expected int) {
	s.t.Helper()
	if keys := s.listKeys(); len(keys) != expected {
		s.t.Fatalf("the store has the blobs %v, expected %d", keys, expected)
	}
}

func newFixtureWithBlobStore(t *testing.T, options ...func(*hosttest.Host)) (*fixture, blobStore) {
	store := newBlobStore(t, objectstoretest.NewMemory())
	return newFixture(t, append(options, store.attach)...), store
}

func generateContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.Read(content)
	return content
}

func (f *fixture) expectBlob(params url.Values, expected []byte) {
	f.Helper()
	if body, err := f.download(f.host.API.XRPC, getBlob, params); err != nil || !bytes.Equal(body, expected) {
		f.Errorf("getBlob returned %d bytes with error %v, expected the %d uploaded ones", len(body), err, len(expected))
	}
}

// requestBlob takes the names and values of headers.
func (f *fixture) requestBlob(params url.Values, headers ...string) (*http.Response, []byte) {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, f.host.URL+xrpc.PathPrefix+getBlob+"?"+params.Encode(), nil)
	f.check(err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := f.host.API.XRPC.HTTP.Do(request)
	f.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.check(err)
	return response, body
}

func runWithAndWithoutArchive(t *testing.T, test func(*testing.T, *fixture), options ...func(*hosttest.Host)) {
	t.Parallel()
	t.Run("database", func(t *testing.T) { test(t, newFixture(t, options...)) })
	t.Run("archive", func(t *testing.T) {
		f, _ := newFixtureWithBlobStore(t, options...)
		test(t, f)
	})
}

func TestBlobRangesAndConditions(t *testing.T) {
	runWithAndWithoutArchive(t, func(t *testing.T, f *fixture) {
		f.expectBlob(f.referenceBlob(f.alice, "empty", "text/plain", nil), nil)
		for _, size := range []int{300_000, 3 << 20} {
			content := generateContent(size)
			params := f.referenceBlob(f.alice, "key", "video/mp4", content)
			etag := `"` + params.Get("cid") + `"`
			for _, test := range []struct {
				headers            []string
				status, start, end int
			}{
				{nil, 200, 0, size},
				{[]string{"Range", "bytes=0-0"}, 206, 0, 1},
				{[]string{"Range", "bytes=131000-262200"}, 206, 131000, 262201},
				{[]string{"Range", "bytes=-10"}, 206, size - 10, size},
				{[]string{"Range", "bytes=5-99999999"}, 206, 5, size},
				{[]string{"Range", "bytes=0-1,5-6"}, 200, 0, size},
				{[]string{"Range", "items=0-1"}, 200, 0, size},
				{[]string{"Range", "bytes=5-6", "If-Range", etag}, 206, 5, 7},
				{[]string{"Range", "bytes=5-6", "If-Range", `"other"`}, 200, 0, size},
				{[]string{"If-None-Match", `"other", W/` + etag}, 304, 0, 0},
			} {
				response, body := f.requestBlob(params, test.headers...)
				expectedRange := map[int]string{206: fmt.Sprintf("bytes %d-%d/%d", test.start, test.end-1, size)}[test.status]
				if header := response.Header; response.StatusCode != test.status || !bytes.Equal(body, content[test.start:test.end]) ||
					header.Get("Content-Range") != expectedRange || header.Get("Etag") != etag || !strings.HasPrefix(header.Get("Cache-Control"), "public") {
					t.Errorf("%v: status %d with %d bytes and %v, expected %d with bytes %d to %d", test.headers, response.StatusCode, len(body), header, test.status, test.start, test.end)
				}
			}
			if response, _ := f.requestBlob(params, "Range", fmt.Sprintf("bytes=%d-", size)); response.StatusCode != 416 || response.Header.Get("Cache-Control") != "" {
				t.Errorf("a range after the end has status %d and %v, expected 416 without Cache-Control", response.StatusCode, response.Header)
			}
		}
	})
}

func TestNoCacheServesAHiddenBlob(t *testing.T) {
	runWithAndWithoutArchive(t, func(t *testing.T, f *fixture) {
		content := []byte("content")
		params := f.referenceBlob(f.alice, "key", "text/plain", content)
		f.expectBlob(params, content)
		f.check(f.call(f.alice.Client, deactivateAccount, object{}))
		if response, _ := f.requestBlob(params, "If-None-Match", "*"); response.StatusCode != 400 {
			t.Errorf("the revalidation of an inactive account's blob has status %d, expected 400", response.StatusCode)
		}
		if response, body := f.requestBlob(params, "Authorization", "Bearer "+f.alice.AccessToken); !bytes.Equal(body, content) || response.Header.Get("Cache-Control") != "private, no-store" {
			t.Errorf("its owner received %q with %v, expected the blob with private, no-store", body, response.Header)
		}
	})
}

func TestAccountStorageQuota(t *testing.T) {
	const blobBytes, fittingCount = 200_000, 3
	runWithAndWithoutArchive(t, func(t *testing.T, f *fixture) {
		upload := func(account *hosttest.Account, byteCount int64) error {
			return f.upload(account.Client, uploadBlob, "", io.LimitReader(rand.Reader, byteCount), nil)
		}
		content := generateContent(blobBytes)
		for range 2 { // It counts once.
			f.referenceBlob(f.alice, "key", "text/plain", content)
		}
		var acceptedCount atomic.Int64
		var uploads sync.WaitGroup
		for range 8 {
			uploads.Go(func() {
				if err := upload(f.alice, blobBytes); err == nil {
					acceptedCount.Add(1)
				} else {
					f.expectError(err, "StorageQuotaExceeded")
				}
			})
		}
		if uploads.Wait(); acceptedCount.Load() != fittingCount-1 {
			t.Errorf("%d concurrent uploads succeeded, expected %d", acceptedCount.Load(), fittingCount-1)
		}
		f.host.Restart()
		f.expectError(upload(f.alice, 1), "StorageQuotaExceeded")
		f.check(upload(f.host.CreateAccount("bob"), blobBytes))
		f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(blobs.GracePeriod+time.Minute)))
		f.check(upload(f.alice, (fittingCount-1)*blobBytes))
		f.expectError(upload(f.alice, 1), "StorageQuotaExceeded")
	}, func(h *hosttest.Host) { h.HostConfig.AccountStorageBytes = fittingCount * blobBytes })
}

func TestBlobIsOnlyInTheArchiveAndUnreadableThere(t *testing.T) {
	t.Parallel()
	f, root := &fixture{TB: t, directory: identitytest.Start(t)}, t.TempDir()
	store := newBlobStore(t, objectstore.NewDirectory(root))
	cluster := replicationtest.New(t, "host", 3, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		return host.Open(node, host.Config{DirectoryURL: f.directory.URL, OpenSignup: true, CacheBytes: 16 << 20, Replication: config})
	})
	for _, member := range cluster.Members {
		store.attach(hosttest.Wrap(t, member))
	}
	cluster.Start()
	_, followers := cluster.WaitForLeader()
	account, text := hosttest.Wrap(t, followers[0]).CreateAccount("alice"), rand.Text()
	video := append([]byte(text), make([]byte, 300_000_000-len(text))...) // The limit of app.bsky.embed.video.
	params := f.referenceBlob(account, "key", "video/mp4", video)
	f.host = hosttest.Wrap(t, followers[1])
	if _, body := f.requestBlob(params, "Range", "bytes=0-99"); !bytes.Equal(body, video[:100]) {
		t.Errorf("another member served %q, expected the start of the video", body)
	}
	for _, member := range cluster.Members {
		f.check(member.Stop())
		f.check(checkAbsent(member.Config.DataDir, text))
	}
	store.expectCount(1)
	f.check(errors.Join(checkAbsent(root, text), checkAbsent(root, string(account.DID))))
}

func TestBlobsDuringAnArchiveOutage(t *testing.T) {
	f, store := newFixtureWithBlobStore(t)
	cached, uncached, large := generateContent(100), generateContent(100), generateContent(3<<20)
	cachedParams := f.referenceBlob(f.alice, "cached", "text/plain", cached)
	uncachedParams, largeParams := f.referenceBlob(f.alice, "uncached", "text/plain", uncached), f.referenceBlob(f.alice, "large", "text/plain", large)
	f.expectBlob(cachedParams, cached)
	for _, fault := range []objectstoretest.Fault{{IsRefused: true}, {LosesResponse: true}, {Delay: time.Hour}} {
		store.setFault(fault)
		f.expectBlob(cachedParams, cached)
		var requests sync.WaitGroup
		for _, params := range []url.Values{uncachedParams, largeParams} {
			requests.Go(func() {
				if response, _ := f.requestBlob(params); response.StatusCode != 503 || response.Header.Get("Cache-Control") != "" {
					t.Errorf("%+v: getBlob has status %d and %v, expected 503 without Cache-Control", fault, response.StatusCode, response.Header)
				}
			})
		}
		f.expectError(f.upload(f.alice.Client, uploadBlob, "text/plain", strings.NewReader("refused"), nil), "ServiceUnavailable")
		requests.Wait()
	}
	f.expectError(f.tryReference(f.alice, []byte("refused"), len("refused")), "BlobNotFound")
	store.setFault(objectstoretest.Fault{})
	f.expectBlob(uncachedParams, uncached)
	f.expectBlob(largeParams, large)
}

func TestUploadRepairsALostOrDamagedObject(t *testing.T) {
	f, store := newFixtureWithBlobStore(t)
	for _, size := range []int{100, 3 << 20} {
		content := generateContent(size)
		params := f.referenceBlob(f.alice, "key", "text/plain", content)
		for _, isLost := range []bool{true, false} {
			for _, key := range store.listKeys() {
				stored, _, err := store.Read(t.Context(), key)
				f.check(err)
				if stored[len(stored)-1]++; isLost {
					f.check(store.Delete(t.Context(), key))
				} else {
					f.check(store.Upload(t.Context(), key, bytes.NewReader(stored)))
				}
			}
			_, err := f.download(f.host.API.XRPC, getBlob, params)
			f.expectError(err, "BlobNotFound")
			f.referenceBlob(f.alice, "", "text/plain", content)
		}
		f.expectBlob(params, content)
	}
}

func TestObjectsOutliveTheRetentionOfTheArchiveAndNoLonger(t *testing.T) {
	f, store := newFixtureWithBlobStore(t)
	kept, bob := generateContent(3<<20), f.host.CreateAccount("bob")
	params := f.referenceBlob(f.alice, "key", "text/plain", kept)
	f.referenceBlob(f.alice, "", "text/plain", []byte("unreferenced"))
	for index := range 150 {
		f.referenceBlob(bob, "key", "text/plain", fmt.Append(nil, index))
	}
	f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.deleteAccount", object{"did": bob.DID}))
	store.setFault(objectstoretest.Fault{LosesResponse: true})
	f.expectError(f.upload(f.alice.Client, uploadBlob, "", strings.NewReader("orphaned"), nil), "ServiceUnavailable")
	store.setFault(objectstoretest.Fault{})

	collect := func(orphanAge, markAge time.Duration, expectedCount int) {
		t.Helper()
		f.check(f.host.Service.MarkOrphanedBlobs(t.Context(), time.Now().Add(orphanAge)))
		f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(markAge)))
		store.expectCount(expectedCount)
	}
	collect(0, beyondRetention-time.Hour, 153)
	collect(0, beyondRetention, 2)
	collect(blobs.GracePeriod+time.Minute, beyondRetention-time.Hour, 2)
	collect(0, beyondRetention, 1)
	f.expectBlob(params, kept)
}

func TestUploadFailsIfItsObjectHasBeenMarked(t *testing.T) {
	f, store := newFixtureWithBlobStore(t)
	// The mark is set between the write of the object and the command that would refer to it.
	f.host.Stop()
	f.host.Config.Archive = archivetest.OpenLocation(hookedStore{store.Store, func() {
		if err := f.host.Service.MarkOrphanedBlobs(t.Context(), time.Now().Add(2*blobs.GracePeriod)); err != nil {
			t.Error(err)
		}
	}})
	f.host.Restart()
	f.expectError(f.upload(f.alice.Client, uploadBlob, "text/plain", strings.NewReader("late"), nil), "ServiceUnavailable")
	f.expectError(f.tryReference(f.alice, []byte("late"), len("late")), "BlobNotFound")
}

type hookedStore struct {
	objectstore.Store
	afterBlobUpload func()
}

func (s hookedStore) Upload(ctx context.Context, key string, body io.Reader) error {
	if isBlobKey(key) {
		defer s.afterBlobUpload()
	}
	return s.Store.Upload(ctx, key, body)
}

func TestBlobsMoveFromTheDatabaseToTheArchive(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.Replication.ErasureInterval = 50 * time.Millisecond })
	const blobCount, firstRunCount = 12, 5
	text := rand.Text()
	contents, params := make([][]byte, blobCount), make([]url.Values, blobCount)
	for index := range contents {
		contents[index] = append([]byte(text), generateContent(index*index*30_000)...)
		params[index] = f.referenceBlob(f.alice, fmt.Sprint(index), "text/plain", contents[index])
	}
	expectEveryBlob := func() {
		t.Helper()
		for index := range contents {
			f.expectBlob(params[index], contents[index])
		}
	}
	store := newBlobStore(t, objectstoretest.NewMemory())
	var uploadCount, readCount atomic.Int64
	store.faults.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		if isBlobKey(request.Key) && !request.IsWrite() && request.Method != "List" {
			readCount.Add(1)
		}
		return objectstoretest.Fault{IsRefused: request.IsWrite() && isBlobKey(request.Key) && uploadCount.Add(1) > firstRunCount}
	})
	f.host.Stop()
	store.attach(f.host)
	f.host.Restart()
	daemontest.WaitUntil(t, "a failed pass has kept its copies, and has been tried again", func() error {
		isRepeated := uploadCount.Load() > firstRunCount+4
		if expectEveryBlob(); !isRepeated {
			return errors.New("at most one pass has failed")
		}
		if readCount.Load() == 0 { // The host refuses the command of the copies if its archiving times out.
			uploadCount.Store(0)
			return errors.New("no blob is served from the store")
		}
		return nil
	})

	f.host.Stop()
	store.setFault(objectstoretest.Fault{})
	f.host.Restart()
	daemontest.WaitUntil(t, "the data directory has no blob", func() error {
		expectEveryBlob()
		return checkAbsent(f.host.Config.DataDir, text)
	})
	// No copy has been replaced, which would release it. Those of a refused command are orphans.
	objectCount := len(store.listKeys())
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(beyondRetention)))
	store.expectCount(objectCount)
	f.check(f.host.Service.MarkOrphanedBlobs(t.Context(), time.Now().Add(blobs.GracePeriod+time.Minute)))
	f.check(f.host.Service.CollectBlobs(t.Context(), time.Now().Add(beyondRetention)))
	store.expectCount(blobCount)
	expectEveryBlob()
}

func TestBlobsStayInTheDatabaseUntilTheStoreHasPassedItsCheck(t *testing.T) {
	f := newFixture(t)
	content := generateContent(100)
	params := f.referenceBlob(f.alice, "key", "text/plain", content)
	store := newBlobStore(t, objectstoretest.NewMemory())
	store.faults.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		return objectstoretest.Fault{IsRefused: request.Method == "Swap"} // Only conditional writes fail.
	})
	f.host.Stop()
	store.attach(f.host)
	f.host.Restart()
	f.check(blobs.NewMigrator(f.host.Service.GetBackend())(t.Context()))
	f.expectUnavailable("uploadBlob", f.upload(f.alice.Client, uploadBlob, "text/plain", strings.NewReader("refused"), nil))
	store.expectCount(0)

	f.host.Stop()
	newBlobStore(t, objectstoretest.NewMemory()).attach(f.host)
	f.host.Restart()
	f.expectBlob(params, content)
}

func TestBlobsStayInTheDatabaseUntilEveryMemberIsUpgraded(t *testing.T) {
	t.Parallel()
	f, store := &fixture{TB: t, directory: identitytest.Start(t)}, newBlobStore(t, objectstoretest.NewMemory())
	open := host.OpenInFormat2
	f.host = hosttest.Wrap(t, daemontest.New(t, "host", func(node *daemon.Node) (*host.Host, error) {
		return open(node, host.Config{DirectoryURL: f.directory.URL, OpenSignup: true, CacheBytes: 16 << 20})
	}))
	store.attach(f.host)
	f.host.Restart()
	params := f.referenceBlob(f.host.CreateAccount("alice"), "key", "text/plain", []byte("content"))
	store.expectCount(0)
	open = host.Open
	f.host.Restart()
	daemontest.WaitUntil(t, "the blob has moved", func() error {
		if len(store.listKeys()) != 1 {
			return errors.New("the store has no blob")
		}
		return nil
	})
	f.expectBlob(params, []byte("content"))
}
