package endpoint

import (
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/cache"
)

func getProfile(c *Call) error {
	actor, err := c.requireActor(c.RequestProfileCounts)
	if err != nil {
		return err
	}
	c.AppendProfileDetailed(actor)
	return nil
}

func getProfiles(c *Call) error {
	var dids []ids.DID
	return c.serveBatch("actors", `{"profiles":[`, nil, func(text string) error {
		did, err := c.resolveIdentifier("actors", text)
		if did == "" || slices.Contains(dids, did) {
			return err
		}
		dids = append(dids, did)
		if actor := c.ReportSubject(did); actor == nil {
			c.RequestProfileCounts(did) // The same fill loads them.
		} else if c.IsShown(actor) {
			c.AppendSeparator()
			c.AppendProfileDetailed(actor)
		}
		return nil
	})
}

func resolveHandle(c *Call) error {
	text, err := c.Params.GetRequired("handle")
	if err != nil {
		return err
	}
	if strings.Contains(text, ":") {
		return xrpc.InvalidRequest("parameter \"handle\" is %.256q, expected a handle", text)
	}
	did, err := c.resolveIdentifier("handle", text)
	if err != nil {
		return err
	}
	var actor *cache.Actor
	if did != "" {
		actor = c.ReportDID(did)
	}
	if did == "" || actor != nil && actor.Account.Status == "deleted" {
		return xrpc.NewError(http.StatusBadRequest, "HandleNotFound", "Unable to resolve handle %q", text)
	}
	c.AppendIdentifier(`{"did":`, string(did))
	c.Append("}")
	return nil
}
