package audit

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/checker/independent"
)

type stalledTransport struct{}

func (stalledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestRequestToAStalledViewTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := xrpc.Client{HTTP: &http.Client{Transport: stalledTransport{}}, BaseURL: "http://view.test"}
		a := &auditor{view: view, export: &independent.Export{}}
		if err := a.compareRecords(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error = %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}
