package proxy

import (
	"context"
	"net/url"
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/preferences"
)

// Mutes are private, so the host keeps them and applies them to the responses of views.

// setMembership returns set with or without member.
func setMembership(set []string, member string, isMember bool) []string {
	if set = slices.DeleteFunc(set, func(other string) bool { return other == member }); isMember {
		return append(set, member)
	}
	return set
}

func (x exchange) updateMutes(modify func(*preferences.Mutes)) error {
	return preferences.UpdateItem(x.Backend, x.r, x.account, preferences.MutesType, func(mutes *preferences.Mutes) error {
		modify(mutes)
		return nil
	})
}

// resolveActor returns the DID of a DID or a handle.
func (x exchange) resolveActor(ctx context.Context, actor string) (string, error) {
	if _, err := ids.ParseDID(actor); err == nil {
		return actor, nil
	}
	var profile struct{ DID ids.DID }
	err := x.queryService(ctx, "app.bsky.actor.getProfile", url.Values{"actor": {actor}}, &profile)
	return string(profile.DID), err
}

// resolveRecordURI returns the form with a DID of the URI of a record in collection.
func (x exchange) resolveRecordURI(ctx context.Context, field, text, collection string) (string, error) {
	uri, err := syntax.ParseATURI(text)
	if err != nil || uri.Collection().String() != collection || uri.RecordKey() == "" {
		return "", xrpc.InvalidRequest("%s is %.256q, expected the URI of a record in %s", field, text, collection)
	}
	did, err := x.resolveActor(ctx, uri.Authority().String())
	return "at://" + did + "/" + uri.Path(), err
}

func (x exchange) muteActor(ctx context.Context) error   { return x.setActorMuted(ctx, true) }
func (x exchange) unmuteActor(ctx context.Context) error { return x.setActorMuted(ctx, false) }

func (x exchange) setActorMuted(ctx context.Context, isMuted bool) error {
	var input struct {
		Actor                       string
		OnlyReposts, OnlyQuoteposts bool
	}
	if err := xrpc.ReadJSON(x.r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	did, err := x.resolveActor(ctx, input.Actor)
	if err != nil {
		return err
	}
	return x.updateMutes(func(mutes *preferences.Mutes) {
		mutes.DIDs = setMembership(mutes.DIDs, did, isMuted && !input.OnlyReposts && !input.OnlyQuoteposts)
		mutes.RepostDIDs = setMembership(mutes.RepostDIDs, did, isMuted && input.OnlyReposts)
		mutes.QuoteDIDs = setMembership(mutes.QuoteDIDs, did, isMuted && input.OnlyQuoteposts)
	})
}

func (x exchange) muteList(ctx context.Context) error   { return x.setListMuted(ctx, true) }
func (x exchange) unmuteList(ctx context.Context) error { return x.setListMuted(ctx, false) }

func (x exchange) setListMuted(ctx context.Context, isMuted bool) error {
	return x.setRecordMuted(ctx, "list", "app.bsky.graph.list", "lists", func(mutes *preferences.Mutes, uri string) {
		mutes.Lists = setMembership(mutes.Lists, uri, isMuted)
	})
}

func (x exchange) muteThread(ctx context.Context) error   { return x.setThreadMuted(ctx, true) }
func (x exchange) unmuteThread(ctx context.Context) error { return x.setThreadMuted(ctx, false) }

func (x exchange) setThreadMuted(ctx context.Context, isMuted bool) error {
	return x.setRecordMuted(ctx, "root", postCollection, "threads", func(mutes *preferences.Mutes, uri string) {
		mutes.Threads = setMembership(mutes.Threads, uri, isMuted)
	})
}

// setRecordMuted passes the URI in a field of the request to modify.
func (x exchange) setRecordMuted(ctx context.Context, field, collection, arrayName string, modify func(mutes *preferences.Mutes, uri string)) error {
	var input object
	if err := xrpc.ReadJSON(x.r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	uri, err := x.resolveRecordURI(ctx, field, getText(input, field), collection)
	if err != nil {
		return err
	}
	return x.updateMutes(func(mutes *preferences.Mutes) { modify(mutes, uri) })
}

func (x exchange) getMutes(ctx context.Context) error {
	query := x.r.URL.Query()
	limit, err := xrpc.ParseLimit(query, 50, 100)
	if err != nil {
		return err
	}
	start, _ := slices.BinarySearch(x.mutes.DIDs, query.Get("cursor"))
	dids := x.mutes.DIDs[start:]
	batch, err := x.queryViews(ctx, "app.bsky.actor.getProfiles", "actors", "profiles", dids[:min(len(dids), limit)])
	if err != nil {
		return err
	}
	output := object{"mutes": batch.views}
	if batch.keyCount < len(dids) {
		output["cursor"] = dids[batch.keyCount]
	}
	return x.writeMarked(output)
}

func (x exchange) getListMutes(ctx context.Context) error {
	if len(x.mutes.Lists) > 0 {
		return x.forwardWithMutes(ctx, "app.bsky.graph.getListMutes")
	}
	if err := x.confirmMinimumState(ctx); err != nil {
		return err
	}
	return xrpc.WriteJSON(x.w, object{"lists": []any{}})
}
