package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/history"
)

const requestTimeout = 8 * time.Second

// errNotSent is the error of a request that needs a session, if the sign-in has failed.
var errNotSent = errors.New("not sent")

var directoryChangePattern = regexp.MustCompile(`createAccount|updateHandle|rotateSigningKey`)

// object is a JSON object.
type object = map[string]any

// request is sent to one member, once.
type request struct {
	node         *machine
	method, path string
	token        string
	client       *netclient.Client // Default: world.client.
	headers      map[string]string
	body         []byte
	isSilent     bool // It is left out of the trace.
}

func (w *world) newQuery(s *service, nsid string, namesAndValues ...string) request {
	query := url.Values{}
	for index := 0; index < len(namesAndValues); index += 2 {
		query.Add(namesAndValues[index], namesAndValues[index+1])
	}
	return request{node: drawElement(w, s.members...), method: http.MethodGet, path: "/xrpc/" + nsid + "?" + query.Encode()}
}

// newProcedure sends no body if input is nil.
func (w *world) newProcedure(s *service, nsid string, input any) request {
	r := request{node: drawElement(w, s.members...), method: http.MethodPost, path: "/xrpc/" + nsid}
	if input != nil {
		r.headers, r.body = map[string]string{"Content-Type": "application/json"}, encodeJSON(input)
	}
	return r
}

func (r request) withToken(token string) request {
	r.token = token
	return r
}

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

type response struct {
	request
	history.Interval
	status          int // 0 if there was no response.
	responseHeaders http.Header
	content         []byte
	failure         struct{ Error, Message string }
	transportErr    error
}

func (w *world) send(r request) *response {
	result := &response{request: r}
	result.Sent = history.Now()
	w.withTimeout(requestTimeout, func(ctx context.Context) {
		result.transportErr = result.exchange(ctx, cmp.Or(r.client, w.client).DirectHTTP())
	})
	result.Received = history.Now()
	if result.status >= http.StatusBadRequest {
		_ = json.Unmarshal(result.content, &result.failure) // Another body has no error name.
	}
	if !r.isSilent {
		w.logf("client", "%s (sent %s) %s %.300s -> %s", r.node.name, w.formatTime(result.Sent), strings.TrimPrefix(r.path, "/xrpc/"), formatBody(r.body), result)
	}
	if result.status == http.StatusOK && r.method == http.MethodPost && !strings.HasSuffix(r.path, "createSession") {
		r.node.service.getStorage().onAcknowledgement.call()
		if directoryChangePattern.MatchString(r.path) {
			w.plcDirectory.onAcknowledgement.call()
		}
	}
	if result.status == http.StatusInternalServerError {
		w.count("responses with status 500")
	}
	return result
}

func (r *response) exchange(ctx context.Context, client *http.Client) error {
	sent, err := http.NewRequestWithContext(ctx, r.method, formatURL(r.node.port)+r.path, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	for name, value := range r.headers {
		sent.Header.Set(name, value)
	}
	if r.token != "" {
		sent.Header.Set("Authorization", "Bearer "+r.token)
	}
	received, err := client.Do(sent)
	if err != nil {
		return err
	}
	defer received.Body.Close()
	if r.content, err = io.ReadAll(received.Body); err == nil {
		r.status, r.responseHeaders = received.StatusCode, received.Header
	}
	return err
}

func formatBody(body []byte) string {
	if len(body) > 0 && !json.Valid(body) {
		return fmt.Sprintf("(%d bytes)", len(body))
	}
	return string(bytes.TrimSpace(body))
}

func (r *response) String() string {
	if r.transportErr != nil {
		return r.transportErr.Error()
	}
	return fmt.Sprintf("%d %.400s", r.status, formatBody(r.content))
}

// decode returns an error unless the status is 200. output may be nil.
func (r *response) decode(output any) error {
	if r.status != http.StatusOK {
		return fmt.Errorf("%s %s: %s", r.node.name, r.path, r)
	}
	if output == nil {
		return nil
	}
	return json.Unmarshal(r.content, output)
}

func (r *response) getOutcome() history.Outcome {
	networkErr, isNetworkErr := errors.AsType[*net.OpError](r.transportErr)
	switch {
	case r.status == http.StatusOK:
		return history.Acknowledged
	case r.status/100 == 4, r.transportErr == errNotSent, isNetworkErr && networkErr.Op == "dial", strings.Contains(r.failure.Message, "had no effect"):
		return history.Failed
	}
	return history.Unknown
}

func (r *response) toRead(viewer string) *history.Read {
	read := &history.Read{
		Interval: r.Interval, Node: r.node.name, Viewer: viewer, URI: r.path, RequestHeaders: r.headers, Status: r.status, ResponseHeaders: map[string]string{},
	}
	for name := range r.responseHeaders {
		if strings.HasPrefix(name, "Mumble-") || strings.HasPrefix(name, "Atproto-") {
			read.ResponseHeaders[name] = r.responseHeaders.Get(name)
		}
	}
	if json.Valid(r.content) {
		read.Body = r.content
	} else {
		read.Error = cmp.Or(r.transportErr, errors.New("the body is not JSON")).Error()
	}
	return read
}
