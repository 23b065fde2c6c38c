package endpoint

import (
	"cmp"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxBatchKeys is the number of URIs or actors that one request can name.
const maxBatchKeys = 25

// Params is the encoded query string of a request. It is scanned on each access, which for a few
// parameters is faster than building url.Values.
type Params string

func (p Params) listValues(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for pair := range strings.SplitSeq(string(p), "&") {
			key, value, _ := strings.Cut(pair, "=")
			if key != name {
				continue
			}
			// A value with a malformed escape is passed on as it is, for its parser to reject.
			if decoded, err := url.QueryUnescape(value); err == nil {
				value = decoded
			}
			if !yield(value) {
				return
			}
		}
	}
}

// Get returns the first value of a parameter, or "".
func (p Params) Get(name string) string {
	for value := range p.listValues(name) {
		return value
	}
	return ""
}

// GetRequired is Get for a parameter that must not be empty.
func (p Params) GetRequired(name string) (string, error) {
	if value := p.Get(name); value != "" {
		return value, nil
	}
	return "", newMissingParameterError(name)
}

func newMissingParameterError(name string) error {
	return xrpc.InvalidRequest("parameter %q is required", name)
}

// GetRequiredList returns the values of a repeated parameter, which must have at least one.
func (p Params) GetRequiredList(name string) ([]string, error) {
	if values := slices.Collect(p.listValues(name)); len(values) > 0 {
		return values, nil
	}
	return nil, newMissingParameterError(name)
}

// getBatch is GetRequiredList for at most maxBatchKeys values.
func (p Params) getBatch(name string) ([]string, error) {
	values, err := p.GetRequiredList(name)
	if len(values) > maxBatchKeys {
		return nil, xrpc.InvalidRequest("parameter %q has more than %d values", name, maxBatchKeys)
	}
	return values, err
}

// listMutedLists returns the first valid values of the extension "mutedList".
func (p Params) listMutedLists() (uris []string) {
	const name, maxMutedLists = "mutedList", 50
	if !strings.Contains(string(p), name) {
		return nil
	}
	for uri := range p.listValues(name) {
		if len(uris) < maxMutedLists && bsky.IsURIIn(bsky.ListCollection, uri) {
			uris = append(uris, uri)
		}
	}
	return uris
}

func (p Params) getInteger(name string, defaultValue, minimum, maximum int64) (int, error) {
	value, err := xrpc.ParseInteger(name, p.Get(name), defaultValue, minimum, maximum)
	return int(value), err
}

func (p Params) getBoolean(name string, defaultValue bool) (bool, error) {
	switch text := p.Get(name); text {
	case "true", "false":
		return text == "true", nil
	case "":
		return defaultValue, nil
	default:
		return false, xrpc.InvalidRequest("parameter %q is %.64q, expected true or false", name, text)
	}
}

// getChoice returns the value of a parameter that must be one of choices. The first is the default. A lexicon's
// set of values is open, but answering for another value than the requested one would be wrong.
func (p Params) getChoice(name string, choices ...string) (string, error) {
	value := cmp.Or(p.Get(name), choices[0])
	if !slices.Contains(choices, value) {
		return "", xrpc.InvalidRequest("parameter %q is %.64q, expected one of: %s", name, value, strings.Join(choices, ", "))
	}
	return value, nil
}

// getCID returns a parameter that must be a CID or absent.
func (p Params) getCID(name string) (string, error) {
	text := p.Get(name)
	if _, err := syntax.ParseCID(text); text != "" && err != nil {
		return "", xrpc.InvalidRequest("parameter %q is %.128q, expected a CID", name, text)
	}
	return text, nil
}

// resolveIdentifier converts a DID or a handle to a DID. It returns "" for an unknown handle.
func (c *Call) resolveIdentifier(name, text string) (ids.DID, error) {
	text = strings.TrimPrefix(strings.TrimSpace(text), "@")
	if strings.HasPrefix(text, "did:") {
		did, err := ids.ParseDID(text)
		if err != nil {
			return "", xrpc.InvalidRequest("parameter %q: %.300v", name, err)
		}
		return did, nil
	}
	handle, err := syntax.ParseHandle(text)
	if err != nil {
		return "", xrpc.InvalidRequest("parameter %q is %.256q, expected a DID or a handle", name, text)
	}
	did, isKnown := c.Reader.ResolveHandle(handle.Normalize().String())
	if !isKnown && c.Reader.HasMissed() {
		return "", errMissed
	}
	c.HasUnknownHandle = c.HasUnknownHandle || did == ""
	if did != "" && c.HasMinRevs {
		actor := c.Reader.Actor(did)
		c.HasUnknownHandle = c.HasUnknownHandle || actor != nil && actor.IsDeleted()
	}
	if !isKnown {
		return "", xrpc.Unavailable("the handle %q may belong to an account that this view cannot confirm now", text)
	}
	return did, nil
}

// requireActor returns the visible account that the "actor" parameter names.
// If that account is missed, requestCells reads what the caller needs next, so that one fill loads both.
func (c *Call) requireActor(requestCells func(ids.DID)) (*cache.Actor, error) {
	text, err := c.Params.GetRequired("actor")
	if err != nil {
		return nil, err
	}
	did, err := c.resolveIdentifier("actor", text)
	if err != nil {
		return nil, err
	}
	if did == "" {
		return nil, xrpc.InvalidRequest("Profile not found: no account has the handle %q", text)
	}
	switch actor := c.ReportDID(did); {
	case actor == nil:
		requestCells(did)
		return nil, errMissed
	case c.IsShown(actor):
		return actor, nil
	case actor.Visible:
		return nil, xrpc.NewError(http.StatusBadRequest, "AccountTakedown", "account %s has been suspended by a labeler", did)
	default:
		return nil, cmp.Or(CheckWithheld(actor), newHiddenAccountError(&actor.Account))
	}
}

// newHiddenAccountError says why an account is not visible.
func newHiddenAccountError(account *viewstate.Account) error {
	switch {
	case account.Status == "takendown" || account.Status == "suspended":
		return xrpc.NewError(http.StatusBadRequest, "AccountTakedown", "account %s has been suspended by its host", account.DID)
	case account.Status == "deactivated":
		return xrpc.NewError(http.StatusBadRequest, "AccountDeactivated", "account %s is deactivated", account.DID)
	}
	return xrpc.InvalidRequest("Profile not found: %s", account.DID)
}

// resolveURI converts the AT URI of a record to the form with a DID, and reports the revision of
// its repository. It returns "" if the URI has an unknown handle, or names no record.
func (c *Call) resolveURI(name, text string) (string, error) {
	authority, path := bsky.SplitURI(text)
	if !strings.HasPrefix(text, "at://") || ids.ValidatePath(path) != nil {
		if _, err := syntax.ParseATURI(text); err == nil {
			return "", nil
		}
		return "", xrpc.InvalidRequest("parameter %q is %.256q, expected at://AUTHORITY/COLLECTION/RKEY", name, text)
	}
	did, err := c.resolveIdentifier(name, string(authority))
	if did == "" {
		return "", err
	}
	c.ReportSubject(did)
	if did == authority {
		return text, nil
	}
	return bsky.FormatURI(did, path), nil
}

// requireURI is resolveURI for the required parameter that names the one subject of a read.
func (c *Call) requireURI(name string) (string, error) {
	text, err := c.Params.GetRequired(name)
	if err != nil {
		return "", err
	}
	uri, err := c.resolveURI(name, text)
	return uri, cmp.Or(err, CheckWithheld(c.withheldSubject))
}

func newPostNotFoundError(uri string) error {
	return xrpc.NewError(http.StatusBadRequest, "NotFound", "Post not found: %s", uri)
}
