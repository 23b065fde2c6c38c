package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

// Ref names one version of a record.
type Ref struct {
	URI string `json:"uri"`
	CID string `json:"cid"`
}

// Commit identifies the signed commit that saved a write.
type Commit struct {
	CID string `json:"cid"`
	Rev string `json:"rev"`
}

// WriteResult is the acknowledgement of a write, which is durable by then.
type WriteResult struct {
	Ref           // Zero for a deletion.
	Commit Commit `json:"commit,omitzero"` // Zero if the write changed nothing, as a repeated one does.
	// WasSavedEarlier is set if the record is that of an earlier call with the same content, whose outcome was unknown.
	WasSavedEarlier bool `json:"savedEarlier,omitempty"`
}

// CreateRecord adds a record, which must encode to a JSON object with a $type, under a new key.
func (c *Client) CreateRecord(ctx context.Context, collection string, record any) (WriteResult, error) {
	return c.createRecord(ctx, collection, record, func(time.Time) any { return record })
}

// PutRecord creates or replaces the record with the given key.
func (c *Client) PutRecord(ctx context.Context, collection, recordKey string, record any) (WriteResult, error) {
	return c.writeAtKey(ctx, methodPutRecord, map[string]any{"collection": collection, "rkey": recordKey, "record": record})
}

// DeleteRecord deletes one of the account's records, such as a post, a like or a follow, by its AT URI.
func (c *Client) DeleteRecord(ctx context.Context, uri string) (WriteResult, error) {
	parsed, err := syntax.ParseATURI(uri)
	if did := c.Session().DID; err != nil || parsed.RecordKey() == "" || parsed.Authority().String() != did {
		return WriteResult{}, fmt.Errorf("%.300q is not a URI of the form at://%s/COLLECTION/KEY", uri, did)
	}
	if err := c.forgetKey(parsed.RecordKey().String()); err != nil {
		return WriteResult{}, err
	}
	return c.writeAtKey(ctx, methodDeleteRecord, map[string]any{"collection": parsed.Collection(), "rkey": parsed.RecordKey()})
}

// UploadBlob stores media, and returns the blob object to embed in a record.
func (c *Client) UploadBlob(ctx context.Context, mimeType string, content *io.SectionReader) (json.RawMessage, error) {
	var output struct {
		Blob json.RawMessage `json:"blob"`
	}
	err := c.call(ctx, Request{NSID: "com.atproto.repo.uploadBlob", IsProcedure: true, ContentType: mimeType, Body: content}, &output)
	return output.Blob, err
}

// Post publishes a text post.
func (c *Client) Post(ctx context.Context, text string) (WriteResult, error) {
	return c.createDatedRecord(ctx, "app.bsky.feed.post", map[string]any{"text": text})
}

// Reply publishes a reply in the thread of parent.
func (c *Client) Reply(ctx context.Context, parent Post, text string) (WriteResult, error) {
	reply := ReplyRefs{Root: parent.Ref, Parent: parent.Ref}
	if parent.Record.Reply != nil {
		reply.Root = parent.Record.Reply.Root
	}
	return c.createDatedRecord(ctx, "app.bsky.feed.post", map[string]any{"text": text, "reply": reply})
}

// Like likes a post.
func (c *Client) Like(ctx context.Context, post Ref) (WriteResult, error) {
	return c.createRelation(ctx, "app.bsky.feed.like", post)
}

// Repost shows a post to the account's followers.
func (c *Client) Repost(ctx context.Context, post Ref) (WriteResult, error) {
	return c.createRelation(ctx, "app.bsky.feed.repost", post)
}

// createRelation writes a new record if that of an earlier, unconfirmed call has been deleted since.
func (c *Client) createRelation(ctx context.Context, collection string, subject any) (WriteResult, error) {
	for {
		result, err := c.createDatedRecord(ctx, collection, map[string]any{"subject": subject})
		if err != nil || !result.WasSavedEarlier {
			return result, err
		}
		params := url.Values{"repo": {c.Session().DID}, "collection": {collection}, "rkey": {syntax.ATURI(result.URI).RecordKey().String()}}
		if err := c.Query(ctx, "com.atproto.repo.getRecord", params, nil); !HasErrorName(err, "RecordNotFound") {
			return result, err
		}
	}
}

func (c *Client) createDatedRecord(ctx context.Context, collection string, record map[string]any) (WriteResult, error) {
	return c.createRecord(ctx, collection, record, func(createdAt time.Time) any {
		record["$type"], record["createdAt"] = collection, createdAt.UTC().Format("2006-01-02T15:04:05.000000Z")
		return record
	})
}
