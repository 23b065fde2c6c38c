package seed

import (
	"context"
	"log/slog"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	writeInterval  = 700 * time.Millisecond
	writeTimeout   = 10 * time.Second
	maxRecentPosts = 30
)

type record map[string]any

type strongRef struct {
	URI string `json:"uri"`
	CID string `json:"cid"`
}

type post struct{ self, root strongRef }

// GenerateTraffic writes one post, reply, like or repost every writeInterval until ctx is canceled.
func (p *Population) GenerateTraffic(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(writeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if err := p.writeRandomRecord(ctx); err != nil {
			logger.Debug("demonstration write failed", "error", err) // Expected while a host is down.
		}
	}
}

func (p *Population) writeRandomRecord(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	author := p.accounts[p.random.IntN(len(p.accounts))]
	percentile := p.random.IntN(100)
	if percentile < 15 || len(p.recentPosts) == 0 {
		return p.createPost(ctx, author, nil)
	}
	subject := p.recentPosts[p.random.IntN(len(p.recentPosts))]
	switch {
	case percentile < 23:
		err = p.createPost(ctx, author, &subject)
	case percentile < 28:
		_, err = author.createRecord(ctx, "app.bsky.feed.repost", "", record{"subject": subject.self})
	default:
		_, err = author.createRecord(ctx, "app.bsky.feed.like", "", record{"subject": subject.self})
	}
	return err
}

// createPost writes a post, which is a reply if parent is set.
func (p *Population) createPost(ctx context.Context, author *account, parent *post) error {
	value := record{"text": composePost(p.random), "langs": []string{"en"}}
	if parent != nil {
		value["text"] = replies[p.random.IntN(len(replies))]
		value["reply"] = record{"root": parent.root, "parent": parent.self}
	}
	reference, err := author.createRecord(ctx, "app.bsky.feed.post", "", value)
	if err != nil {
		return err
	}
	created := post{self: reference, root: reference}
	if parent != nil {
		created.root = parent.root
	}
	p.recentPosts = append(p.recentPosts[max(0, len(p.recentPosts)+1-maxRecentPosts):], created)
	return nil
}

// createRecord lets the host select the record key if recordKey is empty.
func (a *account) createRecord(ctx context.Context, collection, recordKey string, value record) (created strongRef, err error) {
	value["$type"], value["createdAt"] = collection, syntax.DatetimeNow()
	input := record{"repo": a.DID, "collection": collection, "record": value}
	if recordKey != "" {
		input["rkey"] = recordKey
	}
	send := func() error {
		session := a.host
		session.Token = a.Token
		return session.Procedure(ctx, "com.atproto.repo.createRecord", input, &created)
	}
	if err = send(); xrpc.HasErrorName(err, "ExpiredToken") {
		if err = a.signIn(ctx); err == nil {
			err = send()
		}
	}
	return created, err
}
