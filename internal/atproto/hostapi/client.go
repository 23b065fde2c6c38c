package hostapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Client calls one host or relay. Timeouts come from the context of each call.
type Client struct {
	XRPC xrpc.Client
}

// NewClient returns a client of the service at baseURL, which has no trailing slash.
func NewClient(httpClient *http.Client, baseURL string) Client {
	return Client{XRPC: xrpc.Client{HTTP: httpClient, BaseURL: baseURL}}
}

// IsUnsupported reports whether err is the response of a standard peer to an extension. The
// reference PDS proxies unknown methods, so it asks for authentication or rejects the request.
func IsUnsupported(err error) bool {
	response, ok := errors.AsType[*xrpc.Error](err)
	if !ok {
		return false
	}
	switch response.Status {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented:
		return true
	}
	return false
}

// ListChangedRepos returns the next page of changed repositories in slots.
// An empty cursor lists all repositories, and a zero limit selects DefaultListLimit. With collections, the page may be IsFiltered.
func (c Client) ListChangedRepos(ctx context.Context, cursor string, limit int, slots ids.SlotRange, collections ...string) (ChangedRepos, error) {
	params := buildPageParams(cursor, limit)
	params["collection"] = collections
	if slots != ids.AllSlots {
		params.Set("slots", slots.String())
	}
	response, err := c.XRPC.Send(ctx, xrpc.Request{NSID: MethodListChangedRepos, Params: params})
	if err != nil {
		return ChangedRepos{}, err
	}
	var page struct {
		ChangedRepos
		More *bool `json:"more"`
	}
	page.Repos = []Head{{}} // It remains if the response lacks the field.
	if err := xrpc.DecodeResponse(response, &page); err != nil {
		return ChangedRepos{}, err
	}
	if len(page.Repos) == 1 && page.Repos[0].DID == "" || page.Cursor == "" || page.More == nil {
		return ChangedRepos{}, fmt.Errorf("the response of %s lacks one of repos, cursor and more", MethodListChangedRepos)
	}
	page.ChangedRepos.More = *page.More
	return page.ChangedRepos, nil
}

// GetHeads returns the signed head and the status of each DID, in order.
func (c Client) GetHeads(ctx context.Context, dids []ids.DID, knownRevs ...KnownRev) ([]SignedHead, error) {
	var output struct{ Heads []json.RawMessage }
	if err := c.XRPC.Procedure(ctx, MethodGetHeads, DIDBatch{DIDs: dids, KnownRevs: knownRevs}, &output); err != nil {
		return nil, err
	}
	if len(output.Heads) != len(dids) {
		return nil, fmt.Errorf("getHeads returned %d heads, expected %d", len(output.Heads), len(dids))
	}
	heads := make([]SignedHead, len(dids))
	for index, encoded := range output.Heads {
		head, err := decodeHeader(encoded)
		if err != nil {
			return nil, fmt.Errorf("the head of %s from getHeads: %w", dids[index], err)
		}
		if heads[index] = head.SignedHead; head.DID != dids[index] {
			return nil, fmt.Errorf("getHeads returned %s at index %d, expected %s", head.DID, index, dids[index])
		}
	}
	return heads, nil
}

// SectionVisitor receives one repository of a batch response. It need not read all of the data.
// An error ends the request.
type SectionVisitor func(header SectionHeader, data *SectionReader) error

// GetCommits calls visit for each requested repository, in order. Each data.NextChunk is one
// #commit frame, oldest first. A repository whose head is not above Since has no frames.
func (c Client) GetCommits(ctx context.Context, batch CommitBatch, visit SectionVisitor) error {
	dids := make([]ids.DID, len(batch.Repos))
	for index, commitRange := range batch.Repos {
		dids[index] = commitRange.DID
	}
	return c.visitSections(ctx, MethodGetCommits, batch, dids, visit)
}

// GetRepos calls visit for each requested repository, in order. data reads as a CAR file.
func (c Client) GetRepos(ctx context.Context, batch RepoBatch, visit SectionVisitor) error {
	return c.visitSections(ctx, MethodGetRepos, batch, batch.DIDs, visit)
}

func (c Client) visitSections(ctx context.Context, nsid string, input any, dids []ids.DID, visit SectionVisitor) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	response, err := c.XRPC.Send(ctx, xrpc.Request{
		Method: http.MethodPost, NSID: nsid, ContentType: "application/json", Body: bytes.NewReader(body),
	})
	if err != nil {
		return err
	}
	defer xrpc.DiscardBody(response)
	reader := NewSectionReader(response.Body)
	for _, did := range dids {
		header, err := reader.NextSection()
		if err != nil {
			return fmt.Errorf("reading the section of %s from %s: %w", did, nsid, convertEOF(err))
		}
		if header.DID != did {
			return fmt.Errorf("%s returned a section for %s, expected %s", nsid, header.DID, did)
		}
		if err := visit(header, reader); err != nil {
			return err
		}
	}
	return nil
}

// ListRepos returns one page of com.atproto.sync.listRepos (limit at most 1,000).
func (c Client) ListRepos(ctx context.Context, cursor string, limit int) (RepoList, error) {
	return query[RepoList](ctx, c, "com.atproto.sync.listRepos", buildPageParams(cursor, limit), "repos")
}

// GetRepoStatus calls com.atproto.sync.getRepoStatus. An unknown DID gives RepoNotFound.
func (c Client) GetRepoStatus(ctx context.Context, did ids.DID) (RepoStatus, error) {
	return query[RepoStatus](ctx, c, "com.atproto.sync.getRepoStatus", url.Values{"did": {string(did)}}, "active")
}

// GetLatestCommit calls com.atproto.sync.getLatestCommit. An inactive repository gives
// RepoDeactivated, RepoTakendown or RepoSuspended.
func (c Client) GetLatestCommit(ctx context.Context, did ids.DID) (LatestCommit, error) {
	return query[LatestCommit](ctx, c, "com.atproto.sync.getLatestCommit", url.Values{"did": {string(did)}}, "cid", "rev")
}

// DescribeServer calls com.atproto.server.describeServer.
func (c Client) DescribeServer(ctx context.Context) (ServerDescription, error) {
	const maxDescriptionBytes = 32 << 10 // Anyone can make a relay ask any server.
	var description ServerDescription
	response, err := c.XRPC.Send(ctx, xrpc.Request{NSID: "com.atproto.server.describeServer"})
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxDescriptionBytes)
		err = xrpc.DecodeResponse(response, xrpc.RequireFields(&description, "availableUserDomains"))
	}
	return description, err
}

// GetRepo returns the CAR export of a repository. The caller closes it.
func (c Client) GetRepo(ctx context.Context, did ids.DID) (io.ReadCloser, error) {
	return c.openCAR(ctx, "com.atproto.sync.getRepo", url.Values{"did": {string(did)}})
}

// GetRecordProof returns a CAR with the signed head and the proof that a record is present or
// absent. It is also the cheapest way to read a standard host's signed head. The caller closes it.
func (c Client) GetRecordProof(ctx context.Context, did ids.DID, collection, recordKey string) (io.ReadCloser, error) {
	params := url.Values{"did": {string(did)}, "collection": {collection}, "rkey": {recordKey}}
	return c.openCAR(ctx, "com.atproto.sync.getRecord", params)
}

func (c Client) openCAR(ctx context.Context, nsid string, params url.Values) (io.ReadCloser, error) {
	response, err := c.XRPC.Send(ctx, xrpc.Request{NSID: nsid, Params: params})
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func query[Output any](ctx context.Context, c Client, nsid string, params url.Values, requiredFields ...string) (Output, error) {
	var output Output
	err := c.XRPC.Query(ctx, nsid, params, xrpc.RequireFields(&output, requiredFields...))
	return output, err
}

func buildPageParams(cursor string, limit int) url.Values {
	params := url.Values{}
	if cursor != "" {
		params.Set("cursor", cursor)
	}
	if limit > 0 {
		params.Set("limit", strconv.Itoa(limit))
	}
	return params
}
