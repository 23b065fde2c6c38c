package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// handlerClient serves requests without a socket, so that a test can run in virtual time.
type handlerClient func(*http.Request) *http.Response

func (c handlerClient) Do(request *http.Request) (*http.Response, error) {
	response := c(request)
	return response, context.Cause(request.Context())
}

func openTestBucket(t *testing.T, client handlerClient) *Bucket {
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	bucket, err := OpenBucket(t.Context(), "bucket", "")
	if err != nil {
		t.Fatal(err)
	}
	bucket.client = s3.New(bucket.client.Options(), func(options *s3.Options) { options.HTTPClient = timedClient{client} })
	return bucket
}

func newResponse(status int, body string) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{"Etag": {`"v1"`}}, Body: io.NopCloser(strings.NewReader(body))}
}

func newErrorResponse(status int, code string) *http.Response {
	return newResponse(status, "<Error><Code>"+code+"</Code></Error>")
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestInterruptedDownloadContinuesAtItsOffset(t *testing.T) {
	const maxResponseBytes = 1000
	content, requestCount, etag := makeContent(20*maxResponseBytes+1), 0, `"v1"`
	bucket := openTestBucket(t, func(request *http.Request) *http.Response {
		if requestCount++; requestCount >= 5 && requestCount < 15 { // More than the client library repeats.
			return newErrorResponse(http.StatusServiceUnavailable, "SlowDown")
		}
		recorder := httptest.NewRecorder()
		recorder.Header().Set("ETag", etag)
		http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(content))
		response := recorder.Result()
		response.Body = io.NopCloser(io.MultiReader(io.LimitReader(response.Body, maxResponseBytes), iotest.ErrReader(io.ErrUnexpectedEOF)))
		return response
	})
	synctest.Test(t, func(t *testing.T) {
		body, size, err := bucket.Open(t.Context(), "a", 7)
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		if data, err := io.ReadAll(body); err != nil || size != int64(len(content)) || !bytes.Equal(data, content[7:]) {
			t.Errorf("Open: got %d bytes, size=%d and %v", len(data), size, err)
		}
		if data, _, err := bucket.Read(t.Context(), "a"); err != nil || !bytes.Equal(data, content) {
			t.Errorf("Read: got %d bytes and %v", len(data), err)
		}
		replaced, _, _ := bucket.Open(t.Context(), "a", 0)
		defer replaced.Close()
		etag = `"v2"`
		if _, err := io.ReadAll(replaced); !errors.Is(err, errReplaced) {
			t.Errorf("a download continued in another version: %v", err)
		}
	})
}

func TestUploadIsTimedByItsProgress(t *testing.T) {
	var mutex sync.Mutex
	var slowDownEnd time.Time
	var partSizes []int64
	bucket := openTestBucket(t, func(request *http.Request) *http.Response {
		query := request.URL.Query()
		if query.Has("uploads") {
			return newResponse(http.StatusOK, "<Result><UploadId>1</UploadId></Result>")
		}
		for err := error(nil); request.Body != nil && err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(io.Discard, request.Body, 32<<10)
		}
		if request.Method == http.MethodPost {
			time.Sleep(5 * time.Minute)
			return newResponse(http.StatusOK, "<Result></Result>")
		}
		mutex.Lock()
		defer mutex.Unlock()
		partSizes = append(partSizes, request.ContentLength)
		return newResponse(http.StatusOK, "")
	})
	send := bucket.client.Options().HTTPClient
	bucket.client = s3.New(bucket.client.Options(), func(options *s3.Options) {
		options.HTTPClient = handlerClient(func(request *http.Request) *http.Response {
			if request.URL.Query().Get("partNumber") == "2" && time.Now().Before(slowDownEnd) {
				return newErrorResponse(http.StatusServiceUnavailable, "SlowDown")
			}
			response, _ := send.Do(request)
			return response
		})
	})
	synctest.Test(t, func(t *testing.T) {
		slowDownEnd = time.Now().Add(10 * time.Second)
		ctx, cancel := WithStallTimeout(t.Context(), 5*time.Second)
		defer cancel()
		const partBytes = basePartBytes + 1<<20
		body := SizedReader{bytes.NewReader(make([]byte, 2*partBytes+1)), partBytes * expectedPartCount}
		if err := bucket.Upload(ctx, "a", body); err != nil {
			t.Errorf("an upload at 32 KiB/s, with 10 s of errors and a completion of 5 minutes, failed: %v", err)
		}
		if slices.Sort(partSizes); !slices.Equal(partSizes, []int64{1, partBytes, partBytes}) {
			t.Errorf("got parts of %v bytes", partSizes)
		}
	})
}

func TestSilentServerEndsARequest(t *testing.T) {
	bucket := openTestBucket(t, func(request *http.Request) *http.Response {
		<-request.Context().Done()
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		if _, _, err := bucket.Read(t.Context(), "a"); !errors.Is(err, stallError(silenceTimeout)) {
			t.Errorf("got %v, expected a timeout", err)
		}
	})
}

func TestPartsAreEqualUntilTheirNumbersRunOut(t *testing.T) {
	totalBytes := 0
	for number := int32(1); number <= 10_000; number++ {
		partBytes := computePartBytes(basePartBytes, number)
		if totalBytes += partBytes; number <= maxEqualParts && partBytes != basePartBytes {
			t.Fatalf("part %d has %d bytes", number, partBytes)
		}
	}
	if totalBytes < 1e12 {
		t.Errorf("10,000 parts hold %d bytes", totalBytes)
	}
}

func TestSwapAdaptsToTheServer(t *testing.T) {
	var lastWriteAt time.Time
	bucket := openTestBucket(t, func(request *http.Request) *http.Response {
		switch etag := request.Header.Get("If-Match"); {
		case strings.HasSuffix(request.URL.Path, "/unsupported"):
			return newErrorResponse(http.StatusNotImplemented, "NotImplemented")
		case request.Header.Get("Content-Md5") == "": // As with Object Lock.
			return newErrorResponse(http.StatusBadRequest, "InvalidRequest")
		case time.Since(lastWriteAt) < time.Second:
			return newErrorResponse(http.StatusTooManyRequests, "RateLimited")
		case etag != "" && etag != "v1":
			return newErrorResponse(http.StatusPreconditionFailed, "PreconditionFailed")
		}
		lastWriteAt = time.Now()
		return newResponse(http.StatusOK, "")
	})
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			key      string
			version  Version
			expected error
		}{{"a", Absent, nil}, {"a", `"v0"`, ErrConditionFailed}, {"a", `"v1"`, nil}, {"a", `"v1"`, nil}, {"a", `"v0"`, ErrConditionFailed}, {"unsupported", Absent, errors.ErrUnsupported}} {
			if err := bucket.Swap(t.Context(), test.key, test.version, []byte{1}); !errors.Is(err, test.expected) {
				t.Errorf("%+v: got %v", test, err)
			}
		}
	})
}

func TestListOmitsDirectoryMarkers(t *testing.T) {
	const row = "<Contents><Key>%s</Key></Contents>"
	bucket := openTestBucket(t, func(*http.Request) *http.Response {
		return newResponse(http.StatusOK, fmt.Sprintf("<ListBucketResult>"+row+row+"</ListBucketResult>", "a/", "a/b"))
	})
	var keys []string
	for info := range bucket.List(t.Context(), "a/", "") {
		keys = append(keys, info.Key)
	}
	if !slices.Equal(keys, []string{"a/b"}) {
		t.Errorf("got %q", keys)
	}
}
