package querytest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
)

// Client reads from a query node, and checks each successful response against its lexicon.
type Client struct {
	T       testing.TB
	Network *Network
	URL     string
	DID     string
	Viewer  *Account    // Optional.
	Header  http.Header // Optional.
}

// As returns a client that reads on behalf of viewer.
func (c Client) As(viewer *Account) Client {
	c.Viewer = viewer
	return c
}

// WithHeader returns a client that also sends the given header.
func (c Client) WithHeader(name, value string) Client {
	if c.Header = c.Header.Clone(); c.Header == nil {
		c.Header = http.Header{}
	}
	c.Header.Set(name, value)
	return c
}

// Synchronize waits until the node has applied every change so far. A minimum revision of 1 is in
// no chain, so it takes a barrier, which returns the end of the partition's feed.
func (c Client) Synchronize() {
	c.T.Helper()
	var requirements []string
	for _, partition := range c.Network.Partitions {
		partition.mu.Lock()
		for did, stored := range partition.repositories {
			if stored.account.Rev != 0 && !stored.account.Withheld {
				requirements = append(requirements, string(did)+"=2222222222223")
				break
			}
		}
		partition.mu.Unlock()
	}
	anonymous := Client{T: c.T, URL: c.URL}.WithHeader("Mumble-Min-Rev", strings.Join(requirements, ","))
	anonymous.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").Get("app.bsky.actor.getProfiles", "actors", string(FormatDID("")))
}

// Response is a decoded response.
type Response struct {
	Status int
	Header http.Header
	JSON
}

// Send calls a query with parameters given as alternating names and values.
func (c Client) Send(nsid string, pairs ...string) Response {
	c.T.Helper()
	response, err := c.TrySend(nsid, NewParams(pairs...))
	if err != nil {
		c.T.Fatalf("%s %v: %v", nsid, pairs, err)
	}
	return response
}

// TrySend is Send for a goroutine other than the test's.
func (c Client) TrySend(nsid string, params url.Values) (Response, error) {
	if c.Network != nil { // A read then sees the test's earlier writes.
		for _, partition := range c.Network.Partitions {
			partition.waitForFollowers()
		}
	}
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, c.URL+"/xrpc/"+nsid+"?"+params.Encode(), nil)
	if err != nil {
		return Response{}, err
	}
	for name, values := range c.Header {
		request.Header[name] = values
	}
	if c.Viewer != nil {
		request.Header.Set("Authorization", "Bearer "+c.Viewer.SignToken(c.DID, nsid))
	}
	received, err := http.DefaultClient.Do(request)
	if err != nil {
		return Response{}, err
	}
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	if err != nil {
		return Response{}, err
	}
	response := Response{Status: received.StatusCode, Header: received.Header}
	if err := json.Unmarshal(body, &response.Value); err != nil {
		return Response{}, fmt.Errorf("decoding %s: %w", body, err)
	}
	if response.Status == http.StatusOK {
		err = validateOutput(nsid, body)
	}
	return response, err
}

// Get is Send for a query that must succeed.
func (c Client) Get(nsid string, pairs ...string) Response {
	c.T.Helper()
	response := c.Send(nsid, pairs...)
	if response.Status != http.StatusOK {
		c.T.Fatalf("%s %v: status %d, expected 200: %v", nsid, pairs, response.Status, response.Value)
	}
	return response
}

// ExpectError is Send for a query that must fail with the given status and error name.
func (c Client) ExpectError(status int, name, nsid string, pairs ...string) Response {
	c.T.Helper()
	response := c.Send(nsid, pairs...)
	if response.Status != status || response.Text("error") != name {
		c.T.Fatalf("%s %.200v: status %d and %.300s, expected %d and %s", nsid, pairs, response.Status, fmt.Sprint(response.Value), status, name)
	}
	return response
}

// ListAll follows the cursor to the end, and returns the elements of each page's array at path.
func (c Client) ListAll(nsid, path string, limit int, pairs ...string) []JSON {
	c.T.Helper()
	var elements []JSON
	for cursor := ""; ; {
		page := c.Get(nsid, append([]string{"limit", strconv.Itoa(limit), "cursor", cursor}, pairs...)...)
		if len(page.Items(path)) > limit {
			c.T.Fatalf("%s returned %d elements, expected at most %d", nsid, len(page.Items(path)), limit)
		}
		elements = append(elements, page.Items(path)...)
		if cursor = page.Text("cursor"); cursor == "" {
			return elements
		}
	}
}

// JSON is a decoded value. Its accessors take a path such as "feed.0.post.uri".
type JSON struct{ Value any }

// At returns the value at path, or one that holds nil.
func (j JSON) At(path string) JSON {
	for name := range strings.SplitSeq(path, ".") {
		if object, isObject := j.Value.(Object); isObject {
			j.Value = object[name]
			continue
		}
		items, _ := j.Value.([]any)
		index, err := strconv.Atoi(name)
		if err != nil || index >= len(items) {
			return JSON{}
		}
		j.Value = items[index]
	}
	return j
}

// Text formats the value at path. It returns "" if there is none.
func (j JSON) Text(path string) string {
	if value := j.At(path).Value; value != nil {
		return fmt.Sprint(value)
	}
	return ""
}

// Items returns the elements of the array at path.
func (j JSON) Items(path string) []JSON {
	values, _ := j.At(path).Value.([]any)
	items := make([]JSON, len(values))
	for index, value := range values {
		items[index] = JSON{value}
	}
	return items
}

// CollectTexts returns the text at path in each element.
func CollectTexts(elements []JSON, path string) []string {
	var texts []string
	for _, element := range elements {
		texts = append(texts, element.Text(path))
	}
	return texts
}
