package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// Methods for the operator of a view.
const (
	MethodListTakedowns = "social.mumble.view.listTakedowns"
	MethodUpdateHost    = "social.mumble.view.updateHost"
)

const (
	maxAdminInputBytes = 16 << 10
	// partitionCallTimeout covers an election in a partition.
	partitionCallTimeout = 10 * time.Second
	maxTakedownPageSize  = 1000
	catchUpRetryDelay    = 50 * time.Millisecond
)

// registerAdminEndpoints serves the operator's methods. Their effect is stored in the partitions, so
// it holds on every query node.
func (v *View) registerAdminEndpoints(node *daemon.Node) {
	newHandler := func(handle func(context.Context, *http.Request) (any, error)) xrpc.HandlerFunc {
		return node.RequireAdmin(func(w http.ResponseWriter, r *http.Request) error {
			ctx, cancel := context.WithTimeout(r.Context(), partitionCallTimeout)
			defer cancel()
			switch output, err := handle(ctx, r); {
			case err == nil:
				return xrpc.WriteJSON(w, output)
			case errors.Is(err, viewstate.ErrUnavailable) || ctx.Err() != nil:
				return xrpc.Unavailable("%v; the request is safe to repeat", err)
			default:
				return err
			}
		})
	}
	node.Router.Procedure("com.atproto.admin.updateSubjectStatus", newHandler(v.updateSubjectStatus))
	node.Router.Procedure(MethodUpdateHost, newHandler(v.updateHost))
	node.Router.Query(MethodListTakedowns, newHandler(v.listTakedowns))
}

func parseTakedown(s hostapi.SubjectStatus) (takedown repostore.Takedown, err error) {
	if s.Takedown == nil || s.Deactivated != nil {
		return takedown, xrpc.InvalidRequest("a view requires takedown, and cannot set deactivated")
	}
	switch takedown.IsApplied = s.Takedown.Applied; {
	case s.Subject.Type == hostapi.RepoSubjectType:
		if takedown.DID, err = ids.ParseDID(s.Subject.DID); err != nil {
			err = xrpc.InvalidRequest("a view needs a DID in subject.did: %v", err)
		}
	case s.Subject.Type == hostapi.RecordSubjectType && bsky.IsRecordURI(s.Subject.URI):
		takedown.DID, takedown.Path = bsky.SplitURI(s.Subject.URI)
	default:
		err = xrpc.InvalidRequest("subject has $type=%.100q and uri=%.300q, expected a repoRef, or a strongRef to at://DID/COLLECTION/KEY", s.Subject.Type, s.Subject.URI)
	}
	return takedown, err
}

func (v *View) updateSubjectStatus(ctx context.Context, r *http.Request) (any, error) {
	var status hostapi.SubjectStatus
	if err := xrpc.ReadJSON(r, maxAdminInputBytes, &status); err != nil {
		return nil, err
	}
	takedown, err := parseTakedown(status)
	if err != nil {
		return nil, err
	}
	partition, err := v.routing.Table().FindPartition(takedown.DID)
	if err != nil {
		return nil, err
	}
	if err := partition.(remote.Administration).UpdateTakedown(ctx, takedown); err != nil {
		return nil, err
	}
	return status, v.waitUntilApplied(ctx, takedown.DID)
}

// waitUntilApplied returns nil once this node's reads reflect what the partition of did has acknowledged. A partition
// accepts a takedown before it is ready, while the node still answers from its cache, so a refusal is repeated.
func (v *View) waitUntilApplied(ctx context.Context, did ids.DID) error {
	for {
		err := v.reads.CatchUp(ctx, did)
		if err == nil {
			return nil
		} else if syncutil.Sleep(ctx, catchUpRetryDelay, nil) != nil {
			return fmt.Errorf("the change is stored, but this node's reads do not reflect it yet: %w", err)
		}
	}
}

// TakedownList is the output of MethodListTakedowns.
type TakedownList struct {
	Subjects []string `json:"subjects"` // DIDs and record URIs.
	Cursor   string   `json:"cursor,omitempty"`
}

func (v *View) listTakedowns(ctx context.Context, r *http.Request) (any, error) {
	table := v.routing.Table()
	limit, err := xrpc.ParseInteger("limit", r.URL.Query().Get("limit"), maxTakedownPageSize, 1, maxTakedownPageSize)
	if err := cmp.Or(err, table.CheckComplete()); err != nil {
		return nil, err
	}
	var takedowns []repostore.Takedown
	for _, partition := range table.Partitions() {
		page, err := partition.(remote.Administration).ListTakedowns(ctx, remote.TakedownPage{Start: r.URL.Query().Get("cursor"), Limit: int(limit) + 1})
		if err != nil {
			return nil, err
		}
		takedowns = append(takedowns, page...)
	}
	slices.SortFunc(takedowns, func(a, b repostore.Takedown) int { return strings.Compare(a.Cursor(), b.Cursor()) })
	list := TakedownList{Subjects: []string{}}
	for _, takedown := range takedowns {
		switch {
		case len(list.Subjects) == int(limit):
			list.Cursor = takedown.Cursor()
			return list, nil
		case takedown.Path == "":
			list.Subjects = append(list.Subjects, string(takedown.DID))
		default:
			list.Subjects = append(list.Subjects, bsky.FormatURI(takedown.DID, takedown.Path))
		}
	}
	return list, nil
}

// updateHost changes every partition that answers, and fails unless all do.
func (v *View) updateHost(ctx context.Context, r *http.Request) (any, error) {
	var update hostpolicy.Update
	if err := xrpc.ReadJSON(r, maxAdminInputBytes, &update); err != nil {
		return nil, err
	}
	table := v.routing.Table()
	policies := make([]hostpolicy.Policy, len(table.Partitions()))
	var calls errgroup.Group
	for index, partition := range table.Partitions() {
		calls.Go(func() (err error) {
			policies[index], err = partition.(remote.Administration).UpdateHost(ctx, update)
			return err
		})
	}
	if err := cmp.Or(calls.Wait(), table.CheckComplete()); err != nil {
		return nil, err
	}
	if update.Banned != nil && *update.Banned {
		v.media.ExpireChecks()
	}
	return policies[0], nil
}
