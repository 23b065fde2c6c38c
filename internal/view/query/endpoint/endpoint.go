// Package endpoint implements the view's XRPC queries as functions from parameters and one
// consistent cache state to a JSON body. They know nothing of HTTP, authentication or minimum
// revisions. A handler may run several times for one request, so it has no side effects.
package endpoint

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
)

// errMissed ends a handler that cannot continue after a cache miss. It never reaches a client,
// because the handler is run again.
var errMissed = errors.New("cache miss")

// WithheldError ends a handler that is about an account whose records are withheld or unconfirmed.
// The view cannot say whether they exist.
type WithheldError struct {
	DID ids.DID
	// IsUnconfirmed distinguishes an account that can stay so for long, while the view fetches its host.
	IsUnconfirmed bool
}

func (e *WithheldError) Error() string {
	return fmt.Sprintf("the repository of %s is being fetched from its host", e.DID)
}

// CheckWithheld returns a *WithheldError, unless actor is nil, visible, or known to be inactive or absent.
func CheckWithheld(actor *cache.Actor) error {
	if actor != nil && actor.IsUnknown() {
		return &WithheldError{DID: actor.Account.DID, IsUnconfirmed: actor.IsUnconfirmed}
	}
	return nil
}

// maxReportedRevs bounds Call.Revs: the minimum revisions, a batch of subjects and the viewer.
const maxReportedRevs = 2*maxBatchKeys + 1

// ViewerUse says what an endpoint does with the caller's identity.
type ViewerUse uint8

// The values of ViewerUse.
const (
	ViewerOptional ViewerUse = iota
	ViewerRequired
	ViewerUnused
)

// Endpoint is one XRPC query.
type Endpoint struct {
	NSID   string
	Viewer ViewerUse
	Handle func(call *Call) error
}

// RepoRev is the revision of one repository that a response reflects.
type RepoRev struct {
	DID ids.DID
	Rev ids.TID // Zero if the view has no verified revision to show.
}

// BodyOwner manages the buffer of Call.Body.
type BodyOwner interface {
	// EnlargeBody may move the content to a buffer that an earlier large response has grown.
	EnlargeBody()
}

// Call is the state of one run of a handler. It can be reused after Reset.
type Call struct {
	hydrate.Builder
	BodyOwner BodyOwner
	Params    Params
	// HasMinRevs reports that the client has asked for minimum revisions, which are met.
	HasMinRevs bool
	// Header is that of the request. It may be nil.
	Header http.Header
	// Revs lists the repositories that the request is about, also if the handler fails.
	Revs []RepoRev
	// HasUnknownHandle reports that a handle in the parameters belongs to no account.
	HasUnknownHandle bool
	// Finish, if a handler sets it, completes the response with I/O, after the assembly.
	Finish func(ctx context.Context, source *cache.Cache) error
	// Load, if a handler sets it, fetches what the cache does not hold. The handler then runs again,
	// with the result in Loaded. The minimum revisions are met before the first Load.
	Load   func(ctx context.Context, source *cache.Cache) (any, error)
	Loaded any

	merger *cache.Merger // Nil outside an assembly.
	// withheldSubject is a withheld account that the parameters name. An unconfirmed one is preferred.
	withheldSubject *cache.Actor
}

// Reset prepares the call for a run against reader.
func (c *Call) Reset(reader *cache.Reader, params Params) {
	c.Builder.Reset(reader)
	c.MutedLists = params.listMutedLists()
	clear(c.Revs)
	c.withheldSubject, c.Load = nil, nil
	c.Params, c.Revs, c.HasUnknownHandle, c.Finish = params, c.Revs[:0], false, nil
}

// RequireViewer makes the request one about the viewer's repository. It fails if there is no viewer,
// with a *WithheldError, and for an inactive viewer, whose follows and blocks are in no index.
func (c *Call) RequireViewer() error {
	if c.Viewer() == "" {
		return xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "this read requires a service token whose audience is this view")
	}
	return CheckViewer(c.ReportDID(c.Viewer()))
}

// CheckViewer fails unless the blocks and follows of viewer, which is nil on a miss, are in the indexes.
func CheckViewer(viewer *cache.Actor) error {
	if viewer != nil && !viewer.IsUnknown() && viewer.Found && !viewer.Account.Active {
		return newHiddenAccountError(&viewer.Account)
	}
	return CheckWithheld(viewer)
}

// CheckRequirements returns an error if the handler's output may be wrong, because it lacked records that it needed.
func (c *Call) CheckRequirements() error {
	if c.HasTooManyListBlocks {
		return xrpc.InvalidRequest("%s blocks more than %d lists, the limit for a viewer", c.Viewer(), hydrate.MaxBlockedLists)
	}
	return CheckWithheld(c.MissingAccount)
}

// ReportActor adds the revision of actor to Revs.
func (c *Call) ReportActor(actor *cache.Actor) {
	var rev ids.TID
	if actor.HasRev {
		rev = actor.Account.Rev
	}
	c.reportRev(actor.Account.DID, rev)
}

func (c *Call) reportRev(did ids.DID, rev ids.TID) {
	for index := range c.Revs {
		if c.Revs[index].DID == did {
			c.Revs[index].Rev = rev
			return
		}
	}
	if len(c.Revs) < maxReportedRevs {
		c.Revs = append(c.Revs, RepoRev{did, rev})
	}
}

// ReportDID returns the account of did, or nil on a miss, and adds its revision to Revs.
func (c *Call) ReportDID(did ids.DID) *cache.Actor {
	actor := c.Reader.Actor(did)
	if actor != nil {
		c.ReportActor(actor)
	}
	return actor
}

// ReportSubject is ReportDID for an account that the parameters name.
func (c *Call) ReportSubject(did ids.DID) *cache.Actor {
	actor := c.ReportDID(did)
	if CheckWithheld(actor) != nil && (c.withheldSubject == nil || actor.IsUnconfirmed) {
		c.withheldSubject = actor
	}
	return actor
}

// FinishBatch closes the array of a read about several subjects. An account on a dead
// host can be unknown for good, so it is left out, unless the empty result would claim that it is absent.
func (c *Call) FinishBatch() error {
	isEmpty := c.Body[len(c.Body)-1] == '['
	c.Append("]}")
	if c.OmitsRecords = c.OmitsRecords || c.withheldSubject != nil; isEmpty {
		return CheckWithheld(c.withheldSubject)
	}
	return nil
}

// serveBatch appends an array, which opening starts, for the values of the parameter name.
//
// A host reads a page of its private lists from one state, with the extension "moreKeys". That continues
// the parameter, after one empty value. The response then omits each withheld account, ends at the size limit
// of a page, and says in "keyCount" how many keys it covers. "unknownKeys" has the omitted posts that may exist.
// prefetch, which may be nil, gets the first keys.
func (c *Call) serveBatch(name, opening string, prefetch func(texts []string), appendKey func(text string) error) error {
	texts, err := c.Params.getBatch(name)
	moreKeys := slices.Collect(c.Params.listValues("moreKeys"))
	if len(moreKeys) > maxPageLength {
		return xrpc.InvalidRequest("parameter \"moreKeys\" has more than %d values", maxPageLength)
	} else if err != nil {
		return err
	}
	if prefetch != nil {
		prefetch(texts)
	}
	keyCount, isExtended := 0, len(moreKeys) > 0
	var unknownKeys []string
	c.Append(opening)
	for _, text := range append(texts, moreKeys[min(1, len(moreKeys)):]...) {
		if isExtended && len(c.Body) > maxPageBytes {
			break
		}
		start, omittedEarlier := len(c.Body), c.OmitsRecords
		c.OmitsRecords = false
		if err := appendKey(text); err != nil && !errors.Is(err, errMissed) {
			return err
		}
		if c.OmitsRecords && len(c.Body) == start {
			unknownKeys = append(unknownKeys, text)
		}
		c.OmitsRecords = c.OmitsRecords || omittedEarlier
		keyCount++
	}
	if !isExtended {
		return c.FinishBatch()
	}
	c.OmitsRecords = c.OmitsRecords || c.withheldSubject != nil
	c.Append(`],"unknownKeys":[`)
	for _, key := range unknownKeys {
		c.AppendSeparator()
		c.AppendString("", key)
	}
	c.AppendInt(`],"keyCount":`, int64(keyCount))
	c.Append("}")
	return nil
}
