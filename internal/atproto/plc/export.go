package plc

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// HeadSeqHeader marks a linearizable /export response. Its value is the
// sequence number of the directory's last operation at some instant between
// the request and the response.
const HeadSeqHeader = "Mumble-Directory-Seq"

// CheckpointHeader holds, in base64, the Checkpoint at the last entry of an /export response.
const CheckpointHeader = "Mumble-Directory-Checkpoint"

// VoteHeader holds a Vote as JSON.
const VoteHeader = "Mumble-Directory-Vote"

// Vote describes a page that one member has read from its own state, which may lag. Among the pages of more than half
// of VoterURLs with the same ElectorateID, the one with the highest HeadSeq is linearizable.
type Vote struct {
	ElectorateID string   `json:"electorate"`
	MemberURL    string   `json:"member"`
	VoterURLs    []string `json:"voters"`
	HeadSeq      int64    `json:"seq"`
	// IsSufficient means that this page alone, if it is a voter's, has every acknowledged operation other than a genesis.
	IsSufficient bool `json:"sufficient,omitempty"`
	// WitnessModeVersion counts the changes of the directory's mode that the member has applied.
	WitnessModeVersion int64 `json:"witnessGeneration,omitempty"`
}

// Largest pages of /export: the standard one, and one that ExportRequest.Slots allows.
const (
	MaxExportCount     = 1000
	MaxSlotExportCount = 10000
)

// ExportRequest selects a page of the directory's log.
type ExportRequest struct {
	After int64 // Exclusive.
	Count int
	// Slots, if set, allows the directory to omit entries of other slots,
	// except the first and the last of the page. Omitted entries do not count.
	Slots *ids.SlotRange
	// Signed asks for ExportPage.Checkpoint and ExportPage.OmittedLeaves, if the directory signs its log.
	Signed bool
	// AcceptsVote allows a page with a Vote instead of a linearizable one.
	AcceptsVote bool
	// Known is not sent. If the page has this checkpoint, its signature is not verified again.
	Known Checkpoint
}

// ExportPage is a response of /export.
type ExportPage struct {
	Lines        [][]byte // One JSON Entry each.
	Linearizable bool
	HeadSeq      int64 // Set only if Linearizable.
	Vote         *Vote // Set only if not Linearizable.
	// Checkpoint covers the log up to the last line. That of a page without lines covers the whole log.
	Checkpoint Checkpoint
	// OmittedLeaves stand for the entries between the lines of a page with a Checkpoint, in order.
	// They are sent as a last line, which is a JSON string in base64.
	OmittedLeaves []Leaf
	// OffersChannel says, to a client, that OpenExportChannel can be used.
	OffersChannel bool
}

// Export returns a page of operations in sequence order.
func (c Client) Export(ctx context.Context, request ExportRequest) (ExportPage, error) {
	body, header, err := c.send(ctx, http.MethodGet, "/export?"+request.formatQuery(), nil)
	if err != nil {
		return ExportPage{}, err
	}
	page, err := parseExportPage(header, body, request)
	if err != nil {
		return ExportPage{}, fmt.Errorf("%s/export: %w", c.BaseURL, err)
	}
	return page, nil
}

func (r ExportRequest) formatQuery() string {
	query := fmt.Sprintf("after=%d&count=%d", r.After, r.Count)
	if r.Slots != nil {
		query += "&slots=" + r.Slots.String()
	}
	if r.Signed {
		query += "&signed=true"
	}
	if r.AcceptsVote {
		query += "&vote=true"
	}
	return query
}

func parseExportPage(header http.Header, body []byte, request ExportRequest) (page ExportPage, err error) {
	for line := range bytes.Lines(body) {
		if line = bytes.TrimSpace(line); request.Signed && bytes.HasPrefix(line, []byte(`"`)) {
			if page.OmittedLeaves, err = decodeLeaves(line); err != nil {
				return ExportPage{}, fmt.Errorf("omitted leaves: %w", err)
			}
		} else if len(line) > 0 {
			page.Lines = append(page.Lines, line)
		}
		if len(page.Lines) > request.Count {
			return ExportPage{}, fmt.Errorf("the page has more than count=%d entries", request.Count)
		}
	}
	if err := page.parseHeaders(header, request.Known); err != nil {
		return ExportPage{}, fmt.Errorf("headers: %w", err)
	}
	page.OffersChannel = header.Get(ChannelHeader) != ""
	return page, nil
}

func (p *ExportPage) parseHeaders(header http.Header, known Checkpoint) (err error) {
	if text := header.Get(HeadSeqHeader); text != "" {
		p.Linearizable = true
		p.HeadSeq, err = strconv.ParseInt(text, 10, 64)
	} else if text := header.Get(VoteHeader); text != "" {
		err = json.Unmarshal([]byte(text), &p.Vote)
	}
	text, decodeErr := base64.StdEncoding.DecodeString(header.Get(CheckpointHeader))
	if err = errors.Join(err, decodeErr); err != nil || len(text) == 0 {
		return err
	}
	if string(text) == known.text {
		p.Checkpoint = known
		return nil
	}
	return p.Checkpoint.UnmarshalText(text)
}

func encodeLeaves(leaves []Leaf) []byte {
	joined := make([]byte, 0, len(leaves)*LeafSize)
	for index := range leaves {
		joined = append(joined, leaves[index][:]...)
	}
	return append(base64.StdEncoding.AppendEncode([]byte(`"`), joined), '"')
}

func decodeLeaves(line []byte) ([]Leaf, error) {
	joined, err := base64.StdEncoding.AppendDecode(nil, bytes.Trim(line, `"`))
	leaves := make([]Leaf, len(joined)/LeafSize)
	for index := range leaves {
		leaves[index] = Leaf(joined[index*LeafSize:])
	}
	return leaves, err
}

// ParseExportRequest parses the parameters of /export. A count above the limit is reduced to it.
func ParseExportRequest(query url.Values) (request ExportRequest, err error) {
	if request.After, err = xrpc.ParseInteger("after", query.Get("after"), 0, 0, math.MaxInt64-1); err != nil {
		return request, err
	}
	count, err := xrpc.ParseInteger("count", query.Get("count"), MaxExportCount, 1, math.MaxInt64)
	if err != nil {
		return request, err
	}
	request.Signed, request.AcceptsVote = query.Get("signed") == "true", query.Get("vote") == "true"
	if !query.Has("slots") {
		request.Count = int(min(count, MaxExportCount))
		return request, nil
	}
	slots, err := ids.ParseSlotRange(query.Get("slots"))
	if err != nil {
		return request, xrpc.InvalidRequest("slots: %v", err)
	}
	request.Count, request.Slots = int(min(count, MaxSlotExportCount)), &slots
	return request, nil
}

// Write sends the page as the response to r.
func (p ExportPage) Write(w http.ResponseWriter, r *http.Request) {
	body := encodeBody(w.Header(), r, p.encode(w.Header()))
	w.Header().Set("Content-Type", "application/jsonlines")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(body) // A failure means that the client has gone.
}

// encode reverses parseExportPage.
func (p ExportPage) encode(header http.Header) (body []byte) {
	if len(p.OmittedLeaves) > 0 {
		p.Lines = append(slices.Clip(p.Lines), encodeLeaves(p.OmittedLeaves))
	}
	if p.Vote != nil {
		encoded, _ := json.Marshal(p.Vote) // Strings and integers always encode.
		header.Set(VoteHeader, string(encoded))
	}
	if p.Checkpoint.Defined() {
		header.Set(CheckpointHeader, base64.StdEncoding.EncodeToString([]byte(p.Checkpoint.text)))
	}
	if p.Linearizable {
		header.Set(HeadSeqHeader, strconv.FormatInt(p.HeadSeq, 10))
	}
	return bytes.Join(p.Lines, []byte("\n"))
}
