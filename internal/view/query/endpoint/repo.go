package endpoint

import (
	"context"
	"net/http"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	defaultRecordPageLength = 100
	maxRecordPageLength     = 1000
)

// requireRepo returns the account that the "did" parameter names. A handle is accepted too.
func (c *Call) requireRepo() (*cache.Actor, error) {
	text, err := c.Params.GetRequired("did")
	if err != nil {
		return nil, err
	}
	did, err := c.resolveIdentifier("did", text)
	if err != nil {
		return nil, err
	}
	if did != "" {
		actor := c.ReportDID(did)
		if actor == nil {
			return nil, errMissed
		}
		if actor.IsUnconfirmed {
			return nil, CheckWithheld(actor)
		}
		if actor.Found {
			return actor, nil
		}
	}
	return nil, newRepoNotFoundError(text)
}

func newRepoNotFoundError(identifier string) error {
	return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "this view has no repository for %s", identifier)
}

func getRepoStatus(c *Call) error {
	actor, err := c.requireRepo()
	if err != nil {
		return err
	}
	account, state := &actor.Account, actor.Account.SyncState
	if account.Withheld && state == viewstate.Synchronized {
		state = viewstate.Repairing
	}
	if account.IsUnknown() {
		unavailable := xrpc.Unavailable("%v", &WithheldError{DID: account.DID})
		if unavailable.Fields = map[string]any{"syncState": state.String()}; account.Rev != 0 && state == viewstate.AwaitingHost {
			unavailable.Fields["lastRev"] = account.Rev
		}
		return unavailable
	}
	c.AppendIdentifier(`{"did":`, string(account.DID))
	if actor.HasRev {
		c.AppendIdentifier(`,"rev":`, account.Rev.String())
		c.AppendIdentifier(`,"commit":`, account.Commit.String())
		c.AppendIdentifier(`,"data":`, account.Data.String())
	}
	if account.Host != "" {
		c.AppendString(`,"host":`, account.Host)
	}
	c.AppendBool(`,"active":`, account.Active)
	if !account.Active && account.Status != "" {
		c.AppendString(`,"status":`, account.Status)
	}

	c.AppendIdentifier(`,"syncState":`, state.String())
	c.Append("}")
	return nil
}

func listRecords(c *Call) error { return c.listPaths(viewstate.QueryPaths, "") }

func listTakedownPaths(c *Call) error {
	collection, err := c.Params.GetRequired("collection")
	if err != nil {
		return err
	}
	if _, err := syntax.ParseNSID(collection); err != nil {
		return xrpc.InvalidRequest("collection=%.100q is not an NSID", collection)
	}
	return c.listPaths(viewstate.QueryTakedownPaths, collection)
}

// listPaths reads the partition directly: an audit lists each record once, so caching them would
// only evict useful cells.
func (c *Call) listPaths(kind viewstate.QueryKind, collection string) error {
	limit, err := c.Params.getInteger("limit", defaultRecordPageLength, 1, maxRecordPageLength)
	if err != nil {
		return err
	}
	cursor := c.Params.Get("cursor")
	if cursor != "" && ids.ValidateTreeKey(cursor) != nil {
		return NewCursorError(cursor)
	}
	actor, err := c.requireRepo()
	if err != nil {
		return err
	}
	did := actor.Account.DID
	c.Finish = func(ctx context.Context, source *cache.Cache) error {
		results, err := source.ReadUncached(ctx, did, []viewstate.Query{
			{Kind: viewstate.QueryAccount, DID: did},
			{Kind: kind, DID: did, Key: collection, Path: cursor, Limit: limit},
		})
		if err != nil {
			return err
		}
		c.reportRev(did, 0)
		if results[0].IsUnconfirmed {
			return &WithheldError{DID: did, IsUnconfirmed: true}
		}
		if !results[0].Found {
			return newRepoNotFoundError(string(did))
		}
		return c.appendRecordPage(results[0].Account, &results[1])
	}
	return nil
}

// inactiveRepoErrors maps an account's status to the error name that hosts use for it.
var inactiveRepoErrors = map[string]string{
	"takendown":   "RepoTakendown",
	"suspended":   "RepoSuspended",
	"deactivated": "RepoDeactivated",
}

func (c *Call) appendRecordPage(account *viewstate.Account, paths *viewstate.Result) error {
	if !account.Withheld {
		c.reportRev(account.DID, account.Rev)
	}
	switch name := inactiveRepoErrors[account.Status]; {
	case !account.Active && name != "":
		return xrpc.NewError(http.StatusBadRequest, name, "repository %s is %s", account.DID, account.Status)
	case !account.Active:
		return newRepoNotFoundError(string(account.DID))
	case !account.Visible() || account.Rev == 0:
		return xrpc.Unavailable("repository %s is being fetched from its host", account.DID)
	}
	c.AppendIdentifier(`{"rev":`, account.Rev.String())
	if paths.More {
		c.AppendIdentifier(`,"cursor":`, paths.Cursor)
	}
	c.Append(`,"records":[`)
	for index := range paths.Records {
		c.AppendSeparator()
		c.AppendIdentifier(`{"path":`, paths.Records[index].Path)
		c.Body = append(paths.Records[index].CID.AppendString(append(c.Body, `,"cid":"`...)), '"')
		if paths.Records[index].IsTakenDown {
			c.Append(`,"takendown":true`)
		}
		c.Append("}")
	}
	c.Append("]}")
	return nil
}
