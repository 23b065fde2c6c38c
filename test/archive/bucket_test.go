// Package archive tests the archive on a real S3 server.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/test/s3server"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t *testing.T, prefix string) objectstore.Store {
	store, err := objectstore.Open(t.Context(), "s3://"+s3server.Bucket+"/"+prefix)
	requireNoError(t, err)
	return store
}

func openService(t *testing.T, prefix string) *archive.Archive {
	return archivetest.OpenLocation(openStore(t, prefix)).OpenService("host", "https://host.test", "")
}

// startProxy makes the stores that the test opens from now on send their requests to serve.
func startProxy(t *testing.T, endpoint string, serve func(w http.ResponseWriter, r *http.Request, server http.Handler)) {
	target, err := url.Parse(endpoint)
	requireNoError(t, err)
	server := httputil.NewSingleHostReverseProxy(target) // It keeps the Host header, which the signature covers.
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, server) }))
	t.Cleanup(proxy.Close)
	t.Setenv("AWS_ENDPOINT_URL", proxy.URL)
}

func TestBucket(t *testing.T) {
	endpoint := s3server.Start(t)
	t.Run("contract", func(t *testing.T) { objectstoretest.CheckContract(t, openStore(t, "contract/of/stores/")) })

	t.Run("a listing has several pages", func(t *testing.T) {
		const objectCount = 1005
		service := openService(t, "pages")
		for index := range objectCount {
			requireNoError(t, service.CreateObject(t.Context(), fmt.Sprintf("log/%04d", index), nil))
		}
		nextIndex := 2
		for object, err := range service.ListObjects(t.Context(), "log/", "log/0001") {
			if expected := fmt.Sprintf("log/%04d", nextIndex); err != nil || object.Name != expected {
				t.Fatalf("got %+v and %v, expected %s", object, err, expected)
			}
			nextIndex++
		}
		if nextIndex != objectCount {
			t.Errorf("the listing ends before object %d of %d", nextIndex, objectCount)
		}
	})

	t.Run("a store that ignores conditions is refused", func(t *testing.T) {
		startProxy(t, endpoint, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.Header.Get("If-Match") != "" {
				return // A success, whatever the version.
			}
			server.ServeHTTP(w, r)
		})
		if err := openService(t, "unconditional").CreateObject(t.Context(), "a", nil); !errors.Is(err, archive.ErrUnsupportedStore) {
			t.Errorf("got %v, expected ErrUnsupportedStore", err)
		}
	})

	t.Run("a write whose response is lost takes effect once", func(t *testing.T) {
		var writeCount atomic.Int64
		startProxy(t, endpoint, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/host/") && writeCount.Add(1)%2 == 1 {
				server.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			}
			server.ServeHTTP(w, r)
		})
		service := openService(t, "lost")
		requireNoError(t, service.CreateObject(t.Context(), "a", []byte("data")))
		for expected := uint64(1); expected <= 3; expected++ {
			record, err := service.UpdateRecord(t.Context(), func(record *archive.Record) error { record.Incarnation++; return nil })
			if err != nil || record.Incarnation != expected {
				t.Fatalf("got %+v and %v, expected incarnation %d", record, err, expected)
			}
		}
	})

	t.Run("no failure looks like an absent object", func(t *testing.T) {
		requireNoError(t, openService(t, "failures").WriteStream(t.Context(), "a", bytes.NewReader(make([]byte, 100_000))))
		for name, serve := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
			"overload": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				w.WriteHeader(http.StatusServiceUnavailable)
			},
			"404":     func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) },
			"silence": func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() },
			"wrong credentials": func(w http.ResponseWriter, r *http.Request, server http.Handler) {
				r.Header.Set("Authorization", strings.Replace(r.Header.Get("Authorization"), "test-access-key", "other", 1))
				server.ServeHTTP(w, r)
			},
			"short body": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				w.Header().Set("Content-Length", "100000")
				_, _ = w.Write([]byte("age-"))
			},
		} {
			startProxy(t, endpoint, serve)
			service := openService(t, "failures")
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, readErr := service.ReadObject(ctx, "a")
			_, openErr := service.OpenStream(ctx, "a")
			cancel()
			if !errors.Is(readErr, archive.ErrUnavailable) || !errors.Is(openErr, archive.ErrUnavailable) {
				t.Errorf("%s: got %v and %v, expected ErrUnavailable", name, readErr, openErr)
			}
		}
	})
}
