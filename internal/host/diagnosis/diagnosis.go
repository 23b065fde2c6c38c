// Package diagnosis checks, on an operator's request, the services that a host depends on. It has no state.
package diagnosis

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/email"
	"mumble.social/mumble/internal/host/relays"
)

// Method is the administration procedure that returns a Report.
const Method = "social.mumble.admin.checkDependencies"

// CheckTimeout bounds one check.
const CheckTimeout = 8 * time.Second

// Values of Result.Status.
const (
	StatusPassed  = "ok"
	StatusFailed  = "failed"
	StatusSkipped = "skipped"
)

// Result is the outcome of one check.
type Result struct {
	Name   string `json:"name"`
	Status string `json:"status"`
	Detail string `json:"detail,omitempty"`
}

// Report has the results of all checks.
type Report struct {
	Results []Result `json:"results"`
}

// Skip is the error of a check that does not apply. Its text is the reason.
type Skip string

func (s Skip) Error() string { return string(s) }

// Check is one named test of a deployment.
type Check struct {
	Name string
	Run  func(context.Context) error
}

// RunChecks runs checks concurrently, and returns their results in the same order.
func RunChecks(ctx context.Context, checks ...Check) []Result {
	ctx, cancel := context.WithTimeout(ctx, CheckTimeout)
	defer cancel()
	results := make([]Result, len(checks))
	var running sync.WaitGroup
	for index, check := range checks {
		running.Go(func() { results[index] = NewResult(check.Name, check.Run(ctx)) })
	}
	running.Wait()
	return results
}

// NewResult returns the Result of a check that returned err.
func NewResult(name string, err error) Result {
	switch _, isSkipped := errors.AsType[Skip](err); {
	case err == nil:
		return Result{Name: name, Status: StatusPassed}
	case isSkipped:
		return Result{name, StatusSkipped, err.Error()}
	default:
		return Result{name, StatusFailed, err.Error()}
	}
}

type service struct{ *backend.Backend }

// Register adds the route of Method. viewURL is empty for a host without a view.
func Register(b *backend.Backend, directoryURL, viewURL string) {
	s := service{b}
	checks := []Check{
		{"directory", func(ctx context.Context) error { return s.checkHealth(ctx, "--directory", directoryURL) }},
		{"view", func(ctx context.Context) error { return s.checkHealth(ctx, "--view", viewURL) }},
		{"crawling", s.checkCrawling},
		{"archive", s.checkArchive},
		{"mail", s.checkMail},
	}
	b.Router.Procedure(Method, b.RequireAdmin(func(w http.ResponseWriter, r *http.Request) error {
		return xrpc.WriteJSON(w, Report{RunChecks(r.Context(), checks...)})
	}))
}

// checkHealth accepts every status below 500, because standard services have no common path for this.
func (s service) checkHealth(ctx context.Context, flag, serviceURL string) error {
	if serviceURL == "" {
		return Skip("the host has no " + flag)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serviceURL+"/xrpc/_health", nil)
	if err != nil {
		return err
	}
	response, err := s.Network.HTTP().Do(request)
	if err != nil {
		return fmt.Errorf("the host cannot reach its %s: %w", flag, err)
	}
	xrpc.DiscardBody(response)
	if response.StatusCode >= http.StatusInternalServerError {
		return fmt.Errorf("%s=%s responds with %s", flag, serviceURL, response.Status)
	}
	return nil
}

func (s service) checkCrawling(ctx context.Context) error {
	if len(s.RelayURLs) == 0 {
		return Skip("the host has no --relay, so no view may learn of its accounts")
	}
	var problems []error
	for _, relay := range relays.FetchStatuses(ctx, s.Node, s.RelayURLs, nil) {
		if relay.Status != "active" && relay.Status != "idle" {
			problem := fmt.Sprintf("relay %s reports the status %q for this host", relay.URL, relay.Status)
			if relay.Reason != "" {
				problem += fmt.Sprintf(": %.300q", relay.Reason)
			}
			problems = append(problems, errors.New(cmp.Or(relay.Error, problem)))
		}
	}
	return errors.Join(problems...)
}

func (s service) checkArchive(ctx context.Context) error {
	archive := s.Store.Group.Archive()
	if archive == nil {
		return Skip("the host has no --archive, so losing its disks loses its accounts")
	}
	if !s.Store.Group.IsRegistered() {
		return errors.New("the host has not registered in its archive, and refuses changes until it has; its leader's log says what it waits for")
	}
	if _, err := archive.ReadRecord(ctx); err != nil {
		return fmt.Errorf("the host's record in the archive is unusable, so it refuses changes and cannot be restored: %w", err)
	}
	name := "probe/" + rand.Text()
	if err := archive.CreateObject(ctx, name, nil); err != nil {
		return err
	}
	_, err := archive.ReadObject(ctx, name)
	return errors.Join(err, archive.DeleteObject(ctx, name))
}

func (s service) checkMail(ctx context.Context) error {
	mailer, isSMTP := s.Mailer.(email.SMTPMailer)
	if !isSMTP {
		return Skip("the host has no --smtp-url, so it sends no code for a password reset")
	}
	return mailer.CheckServer(ctx)
}
