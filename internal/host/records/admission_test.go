package records

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/scheduler"
)

func TestLargeBodiesShareABudget(t *testing.T) {
	budgets := admission{waiting: scheduler.NewBudget(1), largeBodies: scheduler.NewBudget(largeBodyBytes)}
	handler := budgets.reserveMemory(func(_ http.ResponseWriter, r *http.Request, _ *state.Repo) error {
		_, err := xrpc.ReadBody(r, MaxWriteRequestBytes)
		return err
	})
	for _, test := range []struct {
		size                  int
		hasLength, isAdmitted bool
	}{
		{largeBodyBytes, true, true}, {largeBodyBytes, true, true}, {largeBodyBytes + 1, true, false},
		{largeBodyBytes - 1, false, true}, {largeBodyBytes, false, false},
	} {
		request := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(make([]byte, test.size)))
		if !test.hasLength {
			request.ContentLength = -1
		}
		if err := handler(nil, request, &state.Repo{Account: &state.Account{}}); (err == nil) != test.isAdmitted || err != nil && xrpc.ToError(err).RetryAfter == 0 {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}
