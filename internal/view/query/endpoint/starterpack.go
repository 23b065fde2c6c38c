package endpoint

import (
	"errors"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
)

func getStarterPack(c *Call) error {
	pack, err := c.requireRecord("starterPack", bsky.StarterPackCollection, "InvalidRequest")
	if err == nil {
		c.Append(`{"starterPack":`)
		c.AppendStarterPackView(pack)
		c.Append("}")
	}
	return err
}

func getStarterPacks(c *Call) error {
	texts, err := c.Params.getBatch("uris")
	if err != nil {
		return err
	}
	c.Append(`{"starterPacks":[`)
	for _, text := range texts {
		uri, err := c.resolveURI("uris", text)
		if err != nil && !errors.Is(err, errMissed) {
			return err
		}
		c.AppendRecordViewOf(bsky.StarterPackCollection, uri)
	}
	return c.FinishBatch()
}

func getActorStarterPacks(c *Call) error {
	return c.listCreations(`{"starterPacks":[`, bsky.StarterPackCollection, "", c.appendCreation)
}

func getStarterPacksWithMembership(c *Call) error {
	return c.listCreations(`{"starterPacksWithMembership":[`, bsky.StarterPackCollection, c.Viewer(), func(pack *hydrate.Record, member *cache.Actor) bool {
		c.AppendSeparator()
		c.Append(`{"starterPack":`)
		c.AppendStarterPackView(pack)
		c.closeMembership(pack.GetListURI(), member.Account.DID)
		return true
	})
}

func searchStarterPacksV2(c *Call) error {
	text, err := c.Params.GetRequired("q")
	if err != nil {
		return err
	}
	c.Append(`{"starterPacks":[`)
	return c.FinishCatalogPage(bsky.StarterPackCollection, text, 25, nil)
}

func getSuggestedStarterPacks(c *Call) error {
	c.Append(`{"starterPacks":[`)
	return c.FinishCatalogPage(bsky.StarterPackCollection, "", 10, nil)
}
