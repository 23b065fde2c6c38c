package host_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/mail"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const (
	updateEmail          = "com.atproto.server.updateEmail"
	requestPasswordReset = "com.atproto.server.requestPasswordReset"
	resetPassword        = "com.atproto.server.resetPassword"
)

var emailCodePattern = regexp.MustCompile(`\b[A-Z2-7]{5}-[A-Z2-7]{5}\b`)

// smtpSession accepts messages after authentication.
type smtpSession struct {
	messages        chan<- string
	isAuthenticated bool
}

func (*smtpSession) Reset()                               {}
func (*smtpSession) Logout() error                        { return nil }
func (*smtpSession) AuthMechanisms() []string             { return []string{sasl.Plain} }
func (*smtpSession) Mail(string, *smtp.MailOptions) error { return nil }
func (*smtpSession) Rcpt(string, *smtp.RcptOptions) error { return nil }

func (s *smtpSession) Auth(string) (sasl.Server, error) {
	return sasl.NewPlainServer(func(_, username, password string) error {
		s.isAuthenticated = username == "mumble" && password == "p@ss"
		return nil
	}), nil
}

func (s *smtpSession) Data(content io.Reader) error {
	if !s.isAuthenticated {
		return smtp.ErrAuthRequired
	}
	message, err := io.ReadAll(content)
	s.messages <- string(message)
	return err
}

type emailFixture struct {
	*fixture
	server   *smtp.Server
	messages chan string
}

func newEmailFixture(t *testing.T) *emailFixture {
	f := &emailFixture{messages: make(chan string, 10)}
	f.server = smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return &smtpSession{messages: f.messages}, nil }))
	f.server.AllowInsecureAuth = true
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go f.server.Serve(listener)
	t.Cleanup(func() { f.server.Close() })
	f.fixture = newFixture(t, func(h *hosttest.Host) {
		h.HostConfig.SMTPURL, h.HostConfig.EmailSender = "smtp://mumble:p%40ss@"+listener.Addr().String(), "Mumble <host@example.test>"
	})
	return f
}

// requestCode calls a method that sends a code, and returns it.
func (f *emailFixture) requestCode(client xrpc.Client, method, recipient string) string {
	f.Helper()
	f.check(f.call(client, method, object{"email": recipient}))
	if len(f.messages) != 1 {
		f.Fatalf("%s sent %d messages, expected 1", method, len(f.messages))
	}
	message, err := mail.ReadMessage(strings.NewReader(<-f.messages))
	f.check(err)
	body, err := io.ReadAll(message.Body)
	if f.check(err); message.Header.Get("To") != "<"+recipient+">" {
		f.Errorf("the message is to %s, expected %s", message.Header.Get("To"), recipient)
	}
	return string(emailCodePattern.Find(body))
}

func TestEmailConfirmationAndUpdate(t *testing.T) {
	f := newEmailFixture(t)
	bob, _ := f.signUpWithKey("bob")
	const address, confirmEmail = "bob@example.test", "com.atproto.server.confirmEmail"
	expectSession := func(email string, isConfirmed bool) {
		t.Helper()
		if session := f.query(bob.Client, getSession, nil); session["email"] != email || session["emailConfirmed"] != isConfirmed {
			t.Errorf("session = %v, expected email=%s and emailConfirmed=%v", session, email, isConfirmed)
		}
	}
	expectSession(address, false)
	code := f.requestCode(bob.Client, "com.atproto.server.requestEmailConfirmation", address)
	carol, _ := f.signUpWithKey("carol")
	f.expectError(f.call(carol.Client, confirmEmail, object{"email": "carol@example.test", "token": code}), "InvalidToken")
	f.expectError(f.call(bob.Client, updateEmail, object{"email": "new@example.test", "token": code}), "InvalidToken")
	f.expectError(f.call(bob.Client, updateEmail, object{"email": "new@example.test"}), "TokenRequired")
	f.check(f.call(bob.Client, confirmEmail, object{"email": address, "token": " " + strings.ToLower(code) + "\r\n"}))
	expectSession(address, true)

	resetCode := f.requestCode(f.host.API.XRPC, requestPasswordReset, address)
	code = f.requestCode(bob.Client, "com.atproto.server.requestEmailUpdate", address)
	f.check(f.call(bob.Client, updateEmail, object{"email": "new@example.test", "token": code}))
	expectSession("new@example.test", false)
	f.expectError(f.call(f.host.API.XRPC, resetPassword, object{"token": resetCode, "password": "other"}), "InvalidToken")

	code = f.requestCode(bob.Client, "com.atproto.identity.requestPlcOperationSignature", "new@example.test")
	f.check(f.call(bob.Client, signOperation, object{"token": code}))
	f.expectError(f.call(bob.Client, signOperation, object{"token": code}), "InvalidToken")
}

func TestOnlyAModeratorsEmailIsHTML(t *testing.T) {
	f := newEmailFixture(t)
	bob, _ := f.signUpWithKey("bob")
	f.check(f.call(f.newAdminClient(f.host), "com.atproto.admin.sendEmail", object{"recipientDid": bob.DID, "content": "<p>A warning</p>"}))
	f.check(f.call(f.host.API.XRPC, requestPasswordReset, object{"email": "bob@example.test"}))
	for _, expected := range []string{"text/html", "text/plain"} {
		message, err := mail.ReadMessage(strings.NewReader(<-f.messages))
		if f.check(err); !strings.HasPrefix(message.Header.Get("Content-Type"), expected) {
			t.Errorf("Content-Type = %q, expected %s", message.Header.Get("Content-Type"), expected)
		}
	}
}

func TestPasswordResetOverSMTP(t *testing.T) {
	f := newEmailFixture(t)
	bob, _ := f.signUpWithKey("bob")
	anonymous := f.host.API.XRPC
	f.check(f.call(anonymous, requestPasswordReset, object{"email": "nobody@example.test"}))
	expired := f.requestCode(anonymous, requestPasswordReset, "bob@example.test")
	f.check(f.host.Service.DeleteExpiredRows(t.Context(), time.Now().Add(ownership.CodeLifetime+time.Second)))
	f.expectError(f.call(anonymous, resetPassword, object{"token": expired, "password": "other"}), "InvalidToken")

	code := f.requestCode(anonymous, requestPasswordReset, "bob@example.test")
	f.check(f.host.Service.DeleteExpiredRows(t.Context(), time.Now()))
	f.expectError(f.call(anonymous, resetPassword, object{"token": code, "password": ""}), "InvalidPassword")
	f.check(f.call(anonymous, resetPassword, object{"token": code, "password": "other"}))
	f.expectError(f.call(anonymous, resetPassword, object{"token": code, "password": "third"}), "InvalidToken")
	f.expectError(f.tryPost(bob), "ExpiredToken")
	_, err := f.signIn(bob.Handle, "other")
	f.check(errors.Join(err, f.server.Close()))
	f.expectError(f.call(anonymous, requestPasswordReset, object{"email": "bob@example.test"}), "UpstreamFailure")
}

// startMailboxGroup runs a replicated host with a local mailbox.
func startMailboxGroup(t *testing.T) (f *fixture, members []*hosttest.Host) {
	t.Parallel()
	f = &fixture{TB: t, directory: identitytest.Start(t)}
	group := replicationtest.Start(t, "host", 3, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		return host.Open(node, host.Config{DirectoryURL: f.directory.URL, OpenSignup: true, LocalMailbox: true, CacheBytes: 16 << 20, Replication: config})
	})
	for _, instance := range group.Members {
		members = append(members, hosttest.Wrap(t, instance))
	}
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		for _, member := range members {
			metrics, _ := member.Node.Metrics.Gather()
			for _, metric := range metrics {
				if name := metric.GetName(); strings.HasSuffix(name, "_term") || strings.Contains(name, "leader") {
					t.Logf("%s: %s = %v", member.URL, name, metric.GetMetric())
				}
			}
		}
	})
	f.host = members[0]
	f.alice, _ = f.signUpWithKey("alice")
	return f, members
}

func TestLocalMailboxOfAReplicatedHost(t *testing.T) {
	f, members := startMailboxGroup(t)
	readMailbox := func(member *hosttest.Host, modify func(*http.Request)) string {
		request, response := httptest.NewRequest(http.MethodGet, member.URL+"/mailbox", nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:1"
		modify(request)
		member.Node.Router.ServeHTTP(response, request)
		return emailCodePattern.FindString(response.Body.String())
	}
	for index, member := range members {
		f.check(f.call(member.API.XRPC, requestPasswordReset, object{"email": "alice@example.test"}))
		code := readMailbox(members[(index+1)%3], func(*http.Request) {})
		f.check(f.call(members[(index+2)%3].API.XRPC, resetPassword, object{"token": code, "password": member.URL}))
		_, err := f.signIn(f.alice.Handle, member.URL)
		f.check(err)
	}
	for name, modify := range map[string]func(*http.Request){
		"another machine": func(r *http.Request) { r.RemoteAddr = "192.0.2.1:1" },
		"another name":    func(r *http.Request) { r.Host = "rebound.example" },
		"another origin":  func(r *http.Request) { r.Header.Set("Origin", "https://site.example") },
		"a proxy":         func(r *http.Request) { r.Header.Set("X-Forwarded-For", "192.0.2.1") },
	} {
		if readMailbox(f.host, modify) != "" {
			t.Errorf("a request through %s read a code", name)
		}
	}
}
