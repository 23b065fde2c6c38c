package endpoint

// ListStandard returns the endpoints that every view serves.
func ListStandard() []Endpoint {
	return []Endpoint{
		{"app.bsky.feed.getTimeline", ViewerRequired, getTimeline},
		{"app.bsky.feed.getAuthorFeed", ViewerOptional, getAuthorFeed},
		{"app.bsky.feed.getActorLikes", ViewerRequired, getActorLikes},
		{"app.bsky.feed.getPostThread", ViewerOptional, getPostThread},
		{"app.bsky.unspecced.getPostThreadV2", ViewerOptional, getPostThreadV2},
		{"app.bsky.unspecced.getPostThreadOtherV2", ViewerOptional, getPostThreadOtherV2},
		{"app.bsky.feed.getPosts", ViewerOptional, getPosts},
		{"app.bsky.feed.getLikes", ViewerOptional, getLikes},
		{"app.bsky.feed.getRepostedBy", ViewerOptional, getRepostedBy},
		{"app.bsky.feed.getQuotes", ViewerOptional, getQuotes},
		{"app.bsky.feed.getListFeed", ViewerOptional, getListFeed},
		{"app.bsky.feed.getActorFeeds", ViewerOptional, getActorFeeds},
		{"app.bsky.feed.searchPosts", ViewerOptional, searchPosts},
		{"app.bsky.feed.searchPostsV2", ViewerOptional, searchPostsV2},
		{"app.bsky.actor.getProfile", ViewerOptional, getProfile},
		{"app.bsky.actor.getProfiles", ViewerOptional, getProfiles},
		{"app.bsky.graph.getFollows", ViewerOptional, getFollows},
		{"app.bsky.graph.getFollowers", ViewerOptional, getFollowers},
		{"app.bsky.graph.getBlocks", ViewerRequired, getBlocks},
		{"app.bsky.graph.getList", ViewerOptional, getList},
		{"app.bsky.graph.getListBlocks", ViewerRequired, getListBlocks},
		{"app.bsky.graph.getListMutes", ViewerRequired, getListMutes},
		{"app.bsky.graph.getLists", ViewerOptional, getLists},
		{"app.bsky.graph.getListsWithMembership", ViewerRequired, getListsWithMembership},
		{"app.bsky.graph.getKnownFollowers", ViewerRequired, getKnownFollowers},
		{"app.bsky.graph.getSuggestedFollowsByActor", ViewerOptional, getSuggestedFollowsByActor},
		{"app.bsky.graph.getStarterPack", ViewerOptional, getStarterPack},
		{"app.bsky.graph.getStarterPacks", ViewerOptional, getStarterPacks},
		{"app.bsky.graph.getActorStarterPacks", ViewerOptional, getActorStarterPacks},
		{"app.bsky.graph.getStarterPacksWithMembership", ViewerRequired, getStarterPacksWithMembership},
		{"app.bsky.graph.searchStarterPacksV2", ViewerOptional, searchStarterPacksV2},
		{"app.bsky.unspecced.getSuggestedStarterPacks", ViewerOptional, getSuggestedStarterPacks},
		{"app.bsky.unspecced.getOnboardingSuggestedStarterPacks", ViewerOptional, getSuggestedStarterPacks},
		{"app.bsky.unspecced.getSuggestedUsersForDiscover", ViewerOptional, getSuggestedUsers},
		{"app.bsky.unspecced.getSuggestedUsersForExplore", ViewerOptional, getSuggestedUsers},
		{"app.bsky.unspecced.getSuggestedUsersForSeeMore", ViewerOptional, getSuggestedUsers},
		{"app.bsky.unspecced.getSuggestedOnboardingUsers", ViewerOptional, getSuggestedUsers},
		{"app.bsky.unspecced.getTrends", ViewerOptional, getTrends},
		{"app.bsky.unspecced.getConfig", ViewerUnused, getConfig},
		{"app.bsky.actor.getSuggestions", ViewerOptional, getSuggestions},
		{"app.bsky.actor.searchActors", ViewerOptional, searchActors},
		{"app.bsky.actor.searchActorsTypeahead", ViewerOptional, searchActorsTypeahead},
		{"app.bsky.notification.listNotifications", ViewerRequired, listNotifications},
		{"app.bsky.notification.getGroupedNotifications", ViewerRequired, getGroupedNotifications},
		{"app.bsky.notification.getUnreadCount", ViewerRequired, getUnreadCount},
		{"com.atproto.identity.resolveHandle", ViewerUnused, resolveHandle},
		{"social.mumble.view.getRepoStatus", ViewerUnused, getRepoStatus},
		{"social.mumble.view.listRecords", ViewerUnused, listRecords},
		{"social.mumble.view.listTakedownPaths", ViewerUnused, listTakedownPaths},
	}
}

// getConfig says that a view neither requires a confirmed email address nor lets any account announce a live stream.
func getConfig(c *Call) error {
	c.Append(`{"checkEmailConfirmed":false,"liveNow":[]}`)
	return nil
}
