package doctor_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/doctor"
	"mumble.social/mumble/internal/host/diagnosis"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const (
	hostName     = "host.test"
	wildcardName = "*." + hostName
	day          = 24 * time.Hour
)

// deployment is a host behind a TLS proxy. Its fields inject faults.
type deployment struct {
	certificateNames []string
	certificateAge   time.Duration // Of a lifetime of 90 days.
	lacksDNSRecord   func(name string) bool
	dropsUpgrade     bool
	url, token       string

	host        *hosttest.Host
	relayStatus atomic.Value
	view        *httptest.Server
	store       *objectstoretest.Faulty
	mailServer  net.Listener
}

type mailSession struct{ smtp.Session }

func (mailSession) Reset()        {}
func (mailSession) Logout() error { return nil }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startDeployment(t *testing.T) *deployment {
	d := &deployment{certificateNames: []string{hostName, wildcardName}, lacksDNSRecord: func(string) bool { return false }, url: "https://" + hostName}
	d.relayStatus.Store("active")
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = xrpc.WriteJSON(w, map[string]any{"hostname": hostName, "status": d.relayStatus.Load()})
	}))
	t.Cleanup(relay.Close)
	d.view = httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(d.view.Close)
	var err error
	d.mailServer, err = net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	mailServer := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return mailSession{}, nil }))
	go func() { _ = mailServer.Serve(d.mailServer) }()
	t.Cleanup(func() { _ = mailServer.Close() })
	d.host = hosttest.Start(t, identitytest.Start(t).URL, func(h *hosttest.Host) {
		h.Config.PublicURL = d.url
		h.Config.Archive, d.store = archivetest.NewFaultyLocation()
		h.HostConfig.HandleDomain, h.HostConfig.RelayURLs, h.HostConfig.ViewURL = hostName, []string{relay.URL}, d.view.URL
		h.HostConfig.SMTPURL, h.HostConfig.EmailSender = "smtp://"+d.mailServer.Addr().String(), "host@"+hostName
	})
	d.token = d.host.NewAdminClient().Token
	return d
}

func (d *deployment) createCertificate(t *testing.T) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	issuedAt := time.Now().Add(-d.certificateAge - time.Minute)
	template := &x509.Certificate{DNSNames: d.certificateNames, NotBefore: issuedAt, NotAfter: issuedAt.Add(90 * day)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	requireNoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}
}

// runDoctor starts the proxy, and connects every name to it.
func (d *deployment) runDoctor(t *testing.T) []diagnosis.Result {
	hostURL, err := url.Parse(d.host.URL)
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(hostURL)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.dropsUpgrade {
			r.Header.Del("Upgrade")
		}
		forwarder.ServeHTTP(w, r)
	}))
	certificate, roots := d.createCertificate(t), x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	proxy.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	proxy.Config.ErrorLog, forwarder.ErrorLog = log.New(io.Discard, "", 0), log.New(io.Discard, "", 0)
	proxy.StartTLS()
	defer proxy.Close()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if name, _, _ := net.SplitHostPort(address); d.lacksDNSRecord(name) {
			return nil, &net.DNSError{Name: name, Err: "no such host", IsNotFound: true}
		}
		return new(net.Dialer).DialContext(ctx, network, proxy.Listener.Addr().String())
	}}
	defer transport.CloseIdleConnections()
	return doctor.Doctor{HTTP: &http.Client{Transport: transport}, URL: d.url, AdminToken: d.token}.Run(t.Context())
}

func TestHealthyDeploymentPassesEveryCheck(t *testing.T) {
	var names []string
	for _, result := range startDeployment(t).runDoctor(t) {
		if names = append(names, result.Name); result.Status != diagnosis.StatusPassed {
			t.Errorf("%+v, expected it to pass", result)
		}
	}
	if got := fmt.Sprint(names); got != "[connection readiness role certificate public URL handles WebSocket directory view crawling archive mail]" {
		t.Errorf("the checks are %s", got)
	}
}

func TestEachFaultFailsOnlyItsOwnCheck(t *testing.T) {
	for _, test := range []struct {
		name, expectedCheck, expectedDetail string
		inject                              func(*deployment)
	}{
		{"no DNS record", "connection", "no DNS record", func(d *deployment) { d.lacksDNSRecord = func(string) bool { return true } }},
		{"expired certificate", "connection", "certificate has expired", func(d *deployment) { d.certificateAge = 91 * day }},
		{"stopped host", "connection", "502", func(d *deployment) { d.host.Stop() }},
		{"failed renewal", "certificate", "renewal", func(d *deployment) { d.certificateAge = 85 * day }},
		{"other name", "public URL", "--public-url", func(d *deployment) { d.url = "https://other." + hostName }},
		{"no wildcard record", "handles", "no DNS record", func(d *deployment) { d.lacksDNSRecord = func(name string) bool { return name != hostName } }},
		{"no wildcard certificate", "handles", "certificate is not valid", func(d *deployment) { d.certificateNames = []string{hostName} }},
		{"proxy without upgrades", "WebSocket", "Upgrade", func(d *deployment) { d.dropsUpgrade = true }},
		{"wrong token", "dependencies", "401", func(d *deployment) { d.token = "wrong" }},
		{"stopped view", "view", "--view", func(d *deployment) { d.view.Close() }},
		{"ban", "crawling", `"banned"`, func(d *deployment) { d.relayStatus.Store("banned") }},
		{"failing archive", "archive", "archive", func(d *deployment) { d.store.SetFault(objectstoretest.Fault{IsRefused: true}) }},
		{"emptied archive", "archive", "record", func(d *deployment) {
			for object := range d.store.List(t.Context(), "", "") {
				requireNoError(t, d.store.Delete(t.Context(), object.Key))
			}
		}},
		{"stopped mail server", "mail", "refused", func(d *deployment) { _ = d.mailServer.Close() }},
	} {
		t.Run(test.name, func(t *testing.T) {
			d := startDeployment(t)
			test.inject(d)
			var failures []diagnosis.Result
			for _, result := range d.runDoctor(t) {
				if result.Status == diagnosis.StatusFailed {
					failures = append(failures, result)
				}
			}
			if len(failures) != 1 || failures[0].Name != test.expectedCheck || !strings.Contains(failures[0].Detail, test.expectedDetail) {
				t.Errorf("the failures are %+v, expected only %s with %q", failures, test.expectedCheck, test.expectedDetail)
			}
		})
	}
}
