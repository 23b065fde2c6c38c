package plc

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// CopyPathPrefix precedes the paths at which a relay serves its copy of the directory's log. A Client whose
// BaseURL ends with it can call Export, FetchCheckpoint, ExchangeCheckpoints and FetchCopyList.
const CopyPathPrefix = "/directory-copy"

// ErrorRecovering names the 503 error of a directory that is catching up from the copies of its log.
// Its field "seq" is the last sequence number that the directory has.
const ErrorRecovering = "Recovering"

const copyListTitle = "registered copies\n"

// SignedEntries is a part of a directory's log, without gaps, that ends at Checkpoint.
type SignedEntries struct {
	Lines      [][]byte   `json:"lines"`
	Checkpoint Checkpoint `json:"checkpoint"`
}

// CopyRegistration names a relay that keeps a copy of the log.
type CopyRegistration struct {
	URL string `json:"url"`
}

// CopyList is a note in which a directory lists the URLs of its registered copies. Each copy stores it, so that a
// restored directory also learns of the copies that registered after its backup.
type CopyList struct {
	Note string `json:"note"`
}

// SignCopyList returns the list of copyURLs.
func (s *CheckpointSigner) SignCopyList(copyURLs []string) (CopyList, error) {
	text, err := note.Sign(&note.Note{Text: copyListTitle + strings.Join(copyURLs, " ") + "\n"}, s.signer)
	return CopyList{Note: string(text)}, err
}

// VerifyURLs returns the list's URLs if key signed it. The zero CopyList has none.
func (l CopyList) VerifyURLs(key string) ([]string, error) {
	verifier, err := note.NewVerifier(key)
	if err != nil || l.Note == "" {
		return nil, err
	}
	opened, err := note.Open([]byte(l.Note), note.VerifierList(verifier))
	if err != nil {
		return nil, fmt.Errorf("list of copies: %w", err)
	}
	urls, isList := strings.CutPrefix(opened.Text, copyListTitle)
	if !isList {
		return nil, fmt.Errorf("note %.100q is not a list of copies", opened.Text)
	}
	return strings.Fields(urls), nil
}

// RegisterCopy asks the directory to wait for the copy at relayURL after a restore.
// A recovering directory returns the zero CopyList.
func (c Client) RegisterCopy(ctx context.Context, relayURL string) (list CopyList, err error) {
	err = c.callJSON(ctx, "/copies", CopyRegistration{URL: relayURL}, &list)
	return list, err
}

// FetchCopyCheckpoint returns a copy's latest checkpoint, which is undefined if it has none. It reads only a header.
func (c Client) FetchCopyCheckpoint(ctx context.Context) (Checkpoint, error) {
	response, err := c.openResponse(ctx, http.MethodGet, fmt.Sprintf("/export?after=%d&signed=true", int64(math.MaxInt64-1)), nil)
	if err != nil {
		return Checkpoint{}, err
	}
	defer response.Body.Close()
	var page ExportPage
	err = page.parseHeaders(response.Header, Checkpoint{})
	return page.Checkpoint, err
}

// FetchCopyList returns the list that a copy received with its last registration.
func (c Client) FetchCopyList(ctx context.Context) (list CopyList, err error) {
	err = c.callJSON(ctx, "/copies", nil, &list)
	return list, err
}

// ReturnEntries gives a directory entries that it has signed and may have lost.
func (c Client) ReturnEntries(ctx context.Context, entries SignedEntries) error {
	return c.callJSON(ctx, "/copies/entries", entries, nil)
}
