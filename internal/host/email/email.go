// Package email delivers a host's messages to the owners of accounts. Every Mailer is safe for concurrent use.
package email

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/wneessen/go-mail"

	"mumble.social/mumble/internal/platform/netclient"
)

const sendTimeout = 20 * time.Second

// Message is an email. Its body is plain text unless IsHTML is set.
type Message struct {
	To      string `json:"to"`
	Subject string `json:"subject"`
	Body    string `json:"body"`
	IsHTML  bool   `json:"html,omitempty"`
}

// Mailer delivers messages.
type Mailer interface {
	// Send returns nil once the message has been accepted for delivery.
	Send(ctx context.Context, message Message) error
}

// SMTPMailer sends through a mail server.
type SMTPMailer struct {
	client *mail.Client
	sender string
}

// NewSMTPMailer returns a Mailer for smtp://[USER:PASSWORD@]HOST[:PORT], which requires STARTTLS unless HOST is
// a loopback address, or for the same with smtps, which starts with TLS.
func NewSMTPMailer(serverURL, sender string) (Mailer, error) {
	server, err := url.Parse(serverURL)
	if err != nil || server.Scheme != "smtp" && server.Scheme != "smtps" { // err would quote the password.
		return nil, errors.New("--smtp-url is not of the form smtp://USER:PASSWORD@HOST:PORT or smtps://USER:PASSWORD@HOST:PORT")
	}
	if err := mail.NewMsg().From(sender); err != nil {
		return nil, fmt.Errorf("--smtp-url needs --email-from with an email address, and has %q", sender)
	}
	port, options := mail.DefaultPortTLS, []mail.Option{mail.WithTimeout(sendTimeout)}
	authentication := mail.SMTPAuthAutoDiscover
	if server.Scheme == "smtps" {
		port, options = mail.DefaultPortSSL, append(options, mail.WithSSL())
	} else if netclient.IsLoopbackURL("http://" + server.Host) {
		authentication, options = mail.SMTPAuthPlainNoEnc, append(options, mail.WithTLSPolicy(mail.NoTLS))
	}
	if server.Port() != "" {
		port, _ = strconv.Atoi(server.Port()) // WithPort refuses a value that is out of range.
	}
	if password, hasPassword := server.User.Password(); hasPassword {
		options = append(options, mail.WithSMTPAuth(authentication), mail.WithUsername(server.User.Username()), mail.WithPassword(password))
	}
	client, err := mail.NewClient(server.Hostname(), append(options, mail.WithPort(port))...)
	if err != nil {
		return nil, fmt.Errorf("--smtp-url: %w", err)
	}
	return SMTPMailer{client, sender}, nil
}

// Send implements Mailer.
func (m SMTPMailer) Send(ctx context.Context, message Message) error {
	encoded := mail.NewMsg(mail.WithNoDefaultUserAgent())
	if err := errors.Join(encoded.From(m.sender), encoded.To(message.To)); err != nil {
		return err
	}
	encoded.Subject(message.Subject)
	contentType := mail.TypeTextPlain
	if message.IsHTML {
		contentType = mail.TypeTextHTML
	}
	encoded.SetBodyString(contentType, message.Body)
	return m.client.DialAndSendWithContext(ctx, encoded)
}

// CheckServer connects and authenticates, and sends no message.
func (m SMTPMailer) CheckServer(ctx context.Context) error {
	connection, err := m.client.DialToSMTPClientWithContext(ctx)
	if err != nil {
		return fmt.Errorf("--smtp-url: %w", err)
	}
	return m.client.CloseWithSMTPClient(connection)
}
