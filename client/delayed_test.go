package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// delayingTransport stores the first write of a record instead of sending it, and cancels its call.
type delayingTransport struct {
	cancel  context.CancelFunc
	delayed *http.Request
}

func (d *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.delayed != nil || request.Method != http.MethodPost || !strings.HasSuffix(request.URL.Path, "Record") {
		return http.DefaultTransport.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	d.delayed = request.Clone(context.Background())
	d.delayed.Body = io.NopCloser(bytes.NewReader(body))
	d.cancel()
	return nil, errors.Join(err, io.ErrUnexpectedEOF)
}

func TestRepeatedPutOrDeleteKeepsTheOrderOfCalls(t *testing.T) {
	const collection = "com.example.setting"
	for _, testCase := range []struct {
		name string
		// The first step is delayed until "deliver".
		steps         []string
		expectedCount int
	}{
		{"delayed put", []string{"put", "put", "delete", "deliver"}, 0},
		{"delayed delete", []string{"delete", "delete", "put", "deliver"}, 1},
		{"executed put", []string{"put", "deliver", "delete", "put"}, 1},
		{"executed delete", []string{"delete", "deliver", "put", "delete"}, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			transport := &delayingTransport{cancel: cancel}
			alice := signUp(t, hosttest.Start(t, identitytest.Start(t).URL), client.Options{HTTPClient: &http.Client{Transport: transport}})
			expectedErr := client.ErrOutcomeUnknown
			for index, step := range testCase.steps {
				var err error
				switch step {
				case "put":
					_, err = alice.PutRecord(ctx, collection, "self", map[string]string{"$type": collection})
				case "delete":
					_, err = alice.DeleteRecord(ctx, "at://"+alice.Session().DID+"/"+collection+"/self")
				case "deliver":
					var response *http.Response
					if response, err = http.DefaultTransport.RoundTrip(transport.delayed); err == nil {
						err = response.Body.Close()
					}
				}
				if !errors.Is(err, expectedErr) {
					t.Fatalf("steps[%d]: error = %v, expected %v", index, err, expectedErr)
				}
				ctx, expectedErr = t.Context(), nil
			}
			expectRecordCount(t, alice, collection, testCase.expectedCount)
		})
	}
}
