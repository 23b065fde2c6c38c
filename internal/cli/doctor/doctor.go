// Package doctor checks a deployed host from outside, as its users and relays reach it. It has no state.
package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/diagnosis"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/stream"
)

// minCertificateShare is the share of its lifetime that a certificate has left when automatic renewal has clearly failed.
const minCertificateShare = 0.1

// Doctor checks the host at URL.
type Doctor struct {
	HTTP *http.Client
	URL  string
	// AdminToken lets the host check its own dependencies. Without it those checks are skipped.
	AdminToken string
}

// Run returns the result of every check. It stops after a failure that makes the later checks fail too.
func (d Doctor) Run(ctx context.Context) []diagnosis.Result {
	var description hostapi.ServerDescription
	var results []diagnosis.Result
	for _, check := range []diagnosis.Check{
		{Name: "connection", Run: d.checkConnection},
		{Name: "readiness", Run: d.checkReadiness},
		{Name: "role", Run: func(ctx context.Context) (err error) {
			if description, err = hostapi.NewClient(d.HTTP, d.URL).DescribeServer(ctx); err != nil {
				return fmt.Errorf("%s does not describe itself as a host: %w", d.URL, err)
			}
			return nil
		}},
	} {
		if results = append(results, diagnosis.RunChecks(ctx, check)...); results[len(results)-1].Status == diagnosis.StatusFailed {
			if check.Name == "readiness" { // A dependency is the usual cause.
				return append(results, d.checkDependencies(ctx)...)
			}
			return results
		}
	}
	results = append(results, diagnosis.RunChecks(ctx,
		diagnosis.Check{Name: "certificate", Run: d.checkCertificate},
		diagnosis.Check{Name: "public URL", Run: func(context.Context) error { return d.checkPublicURL(description) }},
		diagnosis.Check{Name: "handles", Run: func(ctx context.Context) error { return d.checkHandles(ctx, description) }},
		diagnosis.Check{Name: "WebSocket", Run: d.checkWebSocket},
	)...)
	return append(results, d.checkDependencies(ctx)...)
}

// sendRequest returns the response to a GET. The caller closes its body.
func (d Doctor) sendRequest(ctx context.Context, url string, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := d.HTTP.Do(request)
	if _, isDNS := errors.AsType[*net.DNSError](err); isDNS {
		return nil, fmt.Errorf("the name has no DNS record: %w", err)
	} else if _, isCertificate := errors.AsType[*tls.CertificateVerificationError](err); isCertificate {
		return nil, fmt.Errorf("the certificate is not valid: %w", err)
	}
	return response, err
}

func (d Doctor) checkConnection(ctx context.Context) error {
	response, err := d.sendRequest(ctx, d.URL+"/healthz", nil)
	if err != nil {
		return err
	}
	defer xrpc.DiscardBody(response)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/healthz gives %s; check that the host runs, and that the proxy forwards to its --listen address", response.Status)
	}
	return nil
}

func (d Doctor) checkReadiness(ctx context.Context) error {
	response, err := d.sendRequest(ctx, d.URL+"/readyz", nil)
	if err != nil {
		return err
	}
	defer xrpc.DiscardBody(response)
	if response.StatusCode != http.StatusOK {
		return xrpc.ReadError(response)
	}
	return nil
}

func (d Doctor) checkCertificate(ctx context.Context) error {
	response, err := d.sendRequest(ctx, d.URL+"/healthz", nil)
	if err != nil {
		return err
	}
	xrpc.DiscardBody(response)
	if response.TLS == nil {
		return diagnosis.Skip("the URL has no TLS, so only nodes with --allow-private-network connect to it")
	}
	certificate := response.TLS.PeerCertificates[0]
	if time.Until(certificate.NotAfter).Seconds() < minCertificateShare*certificate.NotAfter.Sub(certificate.NotBefore).Seconds() {
		return fmt.Errorf("the certificate expires at %s; check its renewal", certificate.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}

func (d Doctor) checkPublicURL(description hostapi.ServerDescription) error {
	if expected := netclient.WebDID(d.URL); description.DID != expected {
		return fmt.Errorf("the host names itself %s, expected %s; its accounts' identities have its --public-url, which is not %s", description.DID, expected, d.URL)
	}
	return nil
}

// checkHandles asks for a handle that nobody has. The host's own error for it shows that DNS, the certificate and the
// proxy cover every name of the domain.
func (d Doctor) checkHandles(ctx context.Context, description hostapi.ServerDescription) error {
	for _, domain := range description.AvailableUserDomains {
		handle := backend.ProbeName + domain
		if identity.IsTestHandle(handle) && !strings.HasPrefix(d.URL, "https:") {
			return diagnosis.Skip("handles under " + domain + " resolve only on a private network")
		}
		response, err := d.sendRequest(ctx, "https://"+handle+"/.well-known/atproto-did", nil)
		if err == nil {
			answer := xrpc.ReadError(response)
			xrpc.DiscardBody(response)
			if !xrpc.HasErrorName(answer, "HandleNotFound") {
				err = fmt.Errorf("https://%s gives %s, which is not the host's response", handle, response.Status)
			}
		}
		if err != nil {
			return fmt.Errorf("*%s needs a wildcard DNS record, certificate and proxy rule: %w", domain, err)
		}
	}
	return nil
}

func (d Doctor) checkWebSocket(ctx context.Context) error {
	const nonce = "AAAAAAAAAAAAAAAAAAAAAA==" // Any 16 bytes.
	response, err := d.sendRequest(ctx, d.URL+"/xrpc/"+stream.NSID, http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {nonce},
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("the event stream gives %s, so no relay can read it; the proxy must pass the Upgrade and Connection headers", response.Status)
	}
	return nil
}

func (d Doctor) checkDependencies(ctx context.Context) []diagnosis.Result {
	var report diagnosis.Report
	var err error = diagnosis.Skip("pass --admin-token-file to check the directory, view, crawling, archive and mail")
	if d.AdminToken != "" {
		ctx, cancel := context.WithTimeout(ctx, 2*diagnosis.CheckTimeout)
		defer cancel()
		err = (&xrpc.Client{HTTP: d.HTTP, BaseURL: d.URL, Token: d.AdminToken}).Procedure(ctx, diagnosis.Method, nil, &report)
	}
	if err != nil {
		return []diagnosis.Result{diagnosis.NewResult("dependencies", err)}
	}
	return report.Results
}
