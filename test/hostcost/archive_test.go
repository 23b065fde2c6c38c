package hostcost

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

var (
	archiveKind    = flag.String("archive", "directory", "none, directory, or the `duration` of each request to a mock S3 server")
	archiveCommits = flag.String("archive-commits", "", "--archive-commits of each member")
)

// selectArchive starts the server that -archive asks for.
func selectArchive(b *testing.B) cluster.ArchiveOptions {
	if *archiveKind == "none" || *archiveKind == "directory" {
		return cluster.ArchiveOptions{IsDisabled: *archiveKind == "none"}
	}
	latency, err := time.ParseDuration(*archiveKind)
	if err != nil {
		b.Fatalf("-archive: %v", err)
	}
	bucket := &mockBucket{latency: latency, objects: make(map[string]mockObject), parts: make(map[string]map[int][]byte)}
	server := httptest.NewServer(bucket)
	b.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"} {
		b.Setenv(name, value)
	}
	return cluster.ArchiveOptions{URL: "s3://bucket"}
}

// mockBucket is the part of S3 that a running service uses, in memory. Unlike a real server's, its latency is a parameter.
type mockBucket struct {
	latency time.Duration

	mutex      sync.Mutex
	objects    map[string]mockObject
	parts      map[string]map[int][]byte // By key and part number.
	writeCount int
}

type mockObject struct {
	content    []byte
	etag       string
	modifiedAt time.Time
}

func (m *mockBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // The client reports a failure.
	time.Sleep(m.latency)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key, query := strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query()
	object, exists := m.objects[key]
	writeError := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	store := func(content []byte) {
		m.writeCount++
		m.objects[key] = mockObject{content, strconv.Quote(strconv.Itoa(m.writeCount)), time.Now()}
	}
	switch {
	case query.Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range slices.Sorted(maps.Keys(m.objects)) {
			if object := m.objects[key]; strings.HasPrefix(key, query.Get("prefix")) && key > query.Get("start-after") {
				fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><LastModified>%s</LastModified></Contents>", key, len(object.content), object.modifiedAt.UTC().Format(time.RFC3339))
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodDelete:
		delete(m.objects, key)
	case query.Has("uploads"):
		m.parts[key] = make(map[int][]byte)
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber"):
		number, _ := strconv.Atoi(query.Get("partNumber"))
		m.parts[key][number] = body
	case query.Has("uploadId"):
		var content []byte
		for number := range len(m.parts[key]) {
			content = append(content, m.parts[key][number+1]...)
		}
		delete(m.parts, key)
		store(content)
		fmt.Fprint(w, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
	case r.Method == http.MethodGet && !exists:
		writeError(http.StatusNotFound, "NoSuchKey")
	case r.Method == http.MethodGet:
		w.Header().Set("ETag", object.etag)
		http.ServeContent(w, r, "", object.modifiedAt, bytes.NewReader(object.content))
	case exists && r.Header.Get("If-None-Match") == "*", cmp.Or(r.Header.Get("If-Match"), object.etag) != object.etag:
		writeError(http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		store(body)
	}
}
