package xrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	maxErrorBodyBytes = 16 << 10
	// MaxResponseBodyBytes bounds a JSON response.
	MaxResponseBodyBytes = 64 << 20
)

// Client calls the XRPC methods of one service. Timeouts come from the
// context of each call.
type Client struct {
	HTTP    *http.Client
	BaseURL string      // Scheme and authority, without a trailing slash.
	Token   string      // Bearer token; optional.
	Header  http.Header // Sent with every request; optional.
}

// Request describes a call whose body or response is not JSON.
type Request struct {
	Method      string // Defaults to GET.
	NSID        string
	Params      url.Values
	ContentType string
	Body        io.Reader
}

// Send returns the response if its status is 2xx, and otherwise an *Error.
// The caller closes the body.
func (c Client) Send(ctx context.Context, request Request) (*http.Response, error) {
	target := c.BaseURL + PathPrefix + request.NSID
	if len(request.Params) > 0 {
		target += "?" + request.Params.Encode()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, target, request.Body)
	if err != nil {
		return nil, err
	}
	maps.Copy(httpRequest.Header, c.Header)
	if request.ContentType != "" {
		httpRequest.Header.Set("Content-Type", request.ContentType)
	}
	if c.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := c.HTTP.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		return nil, ReadError(response)
	}
	return response, nil
}

// Query calls a GET method and decodes its JSON response into output, unless output is nil.
func (c Client) Query(ctx context.Context, nsid string, params url.Values, output any) error {
	return c.call(ctx, Request{NSID: nsid, Params: params}, output)
}

// Procedure calls a POST method. A nil input sends no body, and a nil output discards the response.
func (c Client) Procedure(ctx context.Context, nsid string, input, output any) error {
	request := Request{Method: http.MethodPost, NSID: nsid}
	if input != nil {
		body, err := json.Marshal(input)
		if err != nil {
			return fmt.Errorf("encoding the input of %s: %w", nsid, err)
		}
		request.ContentType, request.Body = "application/json", bytes.NewReader(body)
	}
	return c.call(ctx, request, output)
}

func (c Client) call(ctx context.Context, request Request, output any) error {
	response, err := c.Send(ctx, request)
	if err != nil {
		return err
	}
	return DecodeResponse(response, output)
}

// DecodeResponse decodes a JSON body into output, unless output is nil, and closes it.
func DecodeResponse(response *http.Response, output any) error {
	defer DiscardBody(response)
	if output == nil {
		return nil
	}
	if err := json.NewDecoder(http.MaxBytesReader(nil, response.Body, MaxResponseBodyBytes)).Decode(output); err != nil {
		return fmt.Errorf("decoding the response of %s: %w", response.Request.URL.Path, err)
	}
	return nil
}

// ReadError converts an unsuccessful response to an error and closes its
// body. A body that is not an XRPC error, such as a proxy's page, becomes the message.
func ReadError(response *http.Response) *Error {
	if response.StatusCode == http.StatusSwitchingProtocols { // No timeout ends a read of this body.
		_ = response.Body.Close()
	}
	defer DiscardBody(response)
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The status is meaningful without the body.
	result := &Error{Status: response.StatusCode, Name: strings.ReplaceAll(http.StatusText(response.StatusCode), " ", "")}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		result.RetryAfter = time.Duration(seconds) * time.Second
	}
	if json.Unmarshal(body, &result.Fields) != nil {
		result.Message = fmt.Sprintf("%.200q", bytes.TrimSpace(body))
		if strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
			result.Message = fmt.Sprintf("the response is the web page of a proxy or another server, with %d %s", response.StatusCode, http.StatusText(response.StatusCode))
		}
		return result
	}
	if name, ok := result.Fields["error"].(string); ok {
		result.Name = name
	}
	result.Message, _ = result.Fields["message"].(string)
	delete(result.Fields, "error")
	delete(result.Fields, "message")
	return result
}
