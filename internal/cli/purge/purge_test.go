package purge

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/moderation"
)

// fakeHost changes each account once. isRefused decides which fail transiently.
type fakeHost struct {
	isChanged      map[string]bool
	isRefused      func(account string, batchSize int) bool
	isResponseLost func() bool
}

func (h *fakeHost) RoundTrip(r *http.Request) (*http.Response, error) {
	var batch moderation.Batch
	if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
		return nil, err
	}
	var output moderation.BatchOutput
	for _, account := range batch.Accounts {
		result := moderation.Result{Error: "no leader", IsTransient: true}
		if !h.isRefused(account, len(batch.Accounts)) {
			result, h.isChanged[account] = moderation.Result{DID: ids.DID(account), IsChanged: !h.isChanged[account]}, true
		}
		output.Results = append(output.Results, result)
	}
	if h.isResponseLost() {
		return nil, errors.New("connection reset")
	}
	response := httptest.NewRecorder()
	err := xrpc.WriteJSON(response, output)
	return response.Result(), err
}

func (h *fakeHost) runPurge(t *testing.T, accountCount int) (Summary, error) {
	var request moderation.Batch
	for index := range accountCount {
		request.Accounts = append(request.Accounts, fmt.Sprintf("did:web:%d.test", index))
	}
	return Run(t.Context(), xrpc.Client{HTTP: &http.Client{Transport: h}, BaseURL: "http://host.test"}, moderation.MethodTakeDownAccounts, request, func(int) {})
}

func TestEveryAccountIsFinishedOnceDespiteFailures(t *testing.T) {
	const accountCount = 2500
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			host := &fakeHost{
				isChanged: make(map[string]bool), isResponseLost: func() bool { return random.IntN(5) == 0 },
				isRefused: func(account string, batchSize int) bool { // Some accounts overtake every request but their own.
					return random.IntN(50) == 0 || strings.HasSuffix(account, "00.test") && batchSize > 1
				},
			}
			if summary, err := host.runPurge(t, accountCount); err != nil || summary.CountFinished() != accountCount || len(host.isChanged) != accountCount {
				t.Errorf("seed=%d: %d accounts are finished and %d changed, with error %v; expected %d", seed, summary.CountFinished(), len(host.isChanged), err, accountCount)
			}
		})
	}
}

func TestPurgeStopsWithoutProgressAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, startedAt := &fakeHost{isChanged: make(map[string]bool), isResponseLost: func() bool { return false }}, time.Now()
		host.isRefused = func(string, int) bool { return len(host.isChanged) == 1200 }
		if summary, err := host.runPurge(t, 2000); err == nil || len(summary.Changed) != 1200 || time.Since(startedAt) < stallTimeout {
			t.Fatalf("%d accounts changed in %v, with error %v; expected 1200, and an error after %v", len(summary.Changed), time.Since(startedAt), err, stallTimeout)
		}
		host.isRefused = func(string, int) bool { return false }
		if summary, err := host.runPurge(t, 2000); err != nil || len(summary.Changed) != 800 || summary.UnchangedCount != 1200 {
			t.Errorf("%d accounts changed and %d did not, with error %v; expected 800 and 1200", len(summary.Changed), summary.UnchangedCount, err)
		}
	})
}

func FuzzParseAccountList(f *testing.F) {
	f.Add("# DID  HANDLE\r\ndid:web:a.test  a.test\r\n\r\n  @b.test\ndid:web:a.test")
	f.Fuzz(func(t *testing.T, text string) {
		accounts := ParseAccountList(text)
		if again := ParseAccountList(strings.Join(slices.Repeat(accounts, 2), " comment\r\n")); !slices.Equal(again, accounts) {
			t.Errorf("parsing %q again gives %q", accounts, again)
		}
	})
}

// unarchivedHost applies every change, and can archive none.
type unarchivedHost struct{ isChanged map[string]bool }

func (h unarchivedHost) RoundTrip(r *http.Request) (*http.Response, error) {
	var batch moderation.Batch
	if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
		return nil, err
	}
	var results []map[string]any
	for _, account := range batch.Accounts {
		results, h.isChanged[account] = append(results, map[string]any{"changed": true, "error": "not archived", "transient": true, "unarchived": true}), true
	}
	response := httptest.NewRecorder()
	err := xrpc.WriteJSON(response, map[string]any{"results": results})
	return response.Result(), err
}

func TestPurgeReachesEveryAccountWithoutTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, request := unarchivedHost{make(map[string]bool)}, moderation.Batch{}
		for index := range 2500 {
			request.Accounts = append(request.Accounts, fmt.Sprintf("did:web:%d.test", index))
		}
		summary, err := Run(t.Context(), xrpc.Client{HTTP: &http.Client{Transport: host}, BaseURL: "http://host.test"}, moderation.MethodTakeDownAccounts, request, func(int) {})
		if err == nil || summary.CountFinished() != 0 || len(host.isChanged) != len(request.Accounts) {
			t.Errorf("%d accounts are changed and %d finished, with error %v; expected 2500, 0 and an error", len(host.isChanged), summary.CountFinished(), err)
		}
	})
}
