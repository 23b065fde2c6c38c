package remote

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	binaryContentType = "application/octet-stream"
	// maxBinaryResponseBytes leaves room for the fixed-size fields of the largest fill.
	maxBinaryResponseBytes = 2 * repostore.MaxResponseBytes
	// feedIdleTimeout is how long a feed may deliver no byte before its member counts as failed.
	feedIdleTimeout = 6 * viewstate.HeartbeatInterval
	// feedOpenTimeout also covers the member's round trip to its leader.
	feedOpenTimeout = 2 * feedIdleTimeout
)

var errFeedIdle = errors.New("the indexer sent no heartbeat")

// Connector makes clients of the indexers of one view.
type Connector struct {
	network           *netclient.Client
	token             string
	schema            *repostore.Schema
	collectionsDigest string
	viewURL           string
}

// NewConnector returns a connector for a view's secret. schema has the caller's indexes, and is nil
// if it reads none.
func NewConnector(network *netclient.Client, secret string, schema *repostore.Schema) Connector {
	return Connector{network: network, token: DeriveToken(secret), schema: cmp.Or(schema, new(repostore.Schema))}
}

// ExpectCollections returns a connector for a view that stores only collections.
func (c Connector) ExpectCollections(collections viewstate.Collections) Connector {
	c.collectionsDigest = FormatCollections(collections)
	return c
}

// IdentifyView returns a connector for a query node with the public URL viewURL.
func (c Connector) IdentifyView(viewURL string) Connector {
	c.viewURL = viewURL
	return c
}

// Connect returns a client of the indexer at a normalized URL, which the operator or another
// indexer of the view named. It opens no connection yet.
func (c Connector) Connect(memberURL string) Member {
	c.network.Trust(memberURL)
	header := http.Header{SchemaHeader: {FormatSchema(c.schema)}, CollectionsHeader: {c.collectionsDigest}, ViewHeader: {c.viewURL}}
	return Member{xrpc.Client{HTTP: c.network.DirectHTTP(), BaseURL: memberURL, Token: c.token, Header: header}, c.schema, new(fillStreamPool)}
}

// Member calls one indexer process. The process forwards to its leader the calls that need it.
type Member struct {
	client      xrpc.Client
	schema      *repostore.Schema
	fillStreams *fillStreamPool
}

// URL returns the member's address.
func (m Member) URL() string { return m.client.BaseURL }

// expectSlots returns a client whose fills and feeds fail unless the member has slots.
func (m Member) expectSlots(slots ids.SlotRange) Member {
	m.client.Header = m.client.Header.Clone()
	m.client.Header.Set(SlotsHeader, slots.String())
	return m
}

// Describe returns the member's own view of its partition.
func (m Member) Describe(ctx context.Context) (description Description, err error) {
	response, err := m.client.Send(ctx, xrpc.Request{NSID: DescribeNSID})
	if err != nil {
		return description, err
	}
	err = xrpc.DecodeResponse(response, &description)
	description.Members = []string{m.URL()}
	if members := response.Header.Get(netclient.MembersHeader); members != "" {
		description.Members = strings.Split(strings.ReplaceAll(members, " ", ""), ",")
	}
	return description, err
}

// GetProgress returns the progress of the member's leader, if the leader serves reads.
func (m Member) GetProgress(ctx context.Context) (progress Progress, err error) {
	err = m.client.Query(ctx, GetProgressNSID, nil, &progress)
	return progress, decodeError(err)
}

// Import makes a standby partition copy its slots from the partition with the given members.
func (m Member) Import(ctx context.Context, source []string) error {
	return decodeError(m.client.Procedure(ctx, ImportNSID, ImportInput{Source: source}, nil))
}

// Retire stops a partition for good, and hands its slots to successors.
func (m Member) Retire(ctx context.Context, successors []repostore.Successor) error {
	return decodeError(m.client.Procedure(ctx, RetireNSID, RetireInput{Successors: successors}, nil))
}

// GetResumeState returns one page of a retired partition's resume state, from the key start on. The
// page after the last is empty.
func (m Member) GetResumeState(ctx context.Context, start string) (repostate.ResumeState, error) {
	body, err := m.fetchBinary(ctx, xrpc.Request{NSID: GetResumeStateNSID, Params: url.Values{"start": {start}}})
	if err != nil {
		return nil, err
	}
	resumeState, _, err := repostate.DecodeResumeState(body)
	return resumeState, err
}

func (m Member) fetchBinary(ctx context.Context, request xrpc.Request) ([]byte, error) {
	response, err := m.client.Send(ctx, request)
	if err != nil {
		return nil, decodeError(err)
	}
	return readBinary(response)
}

func readBinary(response *http.Response) ([]byte, error) {
	defer response.Body.Close()
	if response.ContentLength < 0 || response.ContentLength > maxBinaryResponseBytes {
		return nil, fmt.Errorf("response has Content-Length %d, expected 0 to %d", response.ContentLength, maxBinaryResponseBytes)
	}
	body := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, body)
	return body, err
}

// WriteBinary sends the response to a call with a binary result.
func WriteBinary(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Type", binaryContentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // A caller that has disconnected needs no answer.
}

// follow reads the feed over one connection. The time spent in apply does not count as idle.
func (m Member) follow(ctx context.Context, after viewstate.FeedPosition, isBrief bool, apply func(batch viewstate.ChangeBatch, transit time.Duration, missing []viewstate.IndexID) error) error {
	meter := transitMeter{origin: time.Now()}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := activetime.NewTimer(func() { cancel(errFeedIdle) })
	timer.Reset(feedOpenTimeout)
	defer timer.Stop()
	response, err := m.client.Send(ctx, xrpc.Request{NSID: FollowNSID, Params: addClientParam(ctx, formatFollowParams(after, isBrief))})
	if err != nil {
		return replaceCancellation(ctx, decodeError(err))
	}
	defer response.Body.Close()
	translator, err := parseStoredIDs(response.Header.Get(StoredIDsHeader), m.schema)
	if err != nil {
		return err
	}
	var buffer bytes.Buffer
	turns, isReplay := scheduler.NewContextTurns(ctx), false
	for body := (idleTimeoutReader{response.Body, timer}); ; {
		encoded, err := readFrame(body, &buffer)
		if err != nil {
			return replaceCancellation(ctx, err)
		}
		if err := turns.Take(ctx, scheduler.SelectStreamClass(isReplay, scheduler.Live)); err != nil {
			return replaceCancellation(ctx, err)
		}
		batch, err := encoded.Decode(translator)
		if turns.Release(); err != nil {
			return err
		}
		isReplay = len(batch.Changes) > 0 && batch.Changes[len(batch.Changes)-1].Time < meter.origin.UnixMicro() // It predicts the next batch.
		transit := meter.measureTransit(encoded.Elapsed, time.Now())
		batch.IdentityAge += transit
		if err := apply(batch, transit, translator.missing); err != nil {
			return err
		}
	}
}

// replaceCancellation returns the reason for which ctx ended, if it has, and otherwise err.
func replaceCancellation(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return err
}

// idleTimeoutReader lets timer fire if one Read takes feedIdleTimeout.
type idleTimeoutReader struct {
	reader io.Reader
	timer  *activetime.Timer
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(feedIdleTimeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
}
