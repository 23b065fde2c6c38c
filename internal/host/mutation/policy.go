package mutation

import (
	"maps"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
)

// Guards is a set of conditions for a change.
type Guards uint8

const (
	// GuardStillHosted refuses an account whose identity has left, even if the host has not fenced it yet.
	GuardStillHosted Guards = 1 << iota
	// GuardNotOvertaken has a request sent again if the account has changed since its client was last known to wait.
	GuardNotOvertaken
	// GuardExpectedVersion enforces handover.ExpectedVersionHeader, and then advances that version.
	GuardExpectedVersion
	// GuardNotMoving refuses both ends of a move.
	GuardNotMoving
	// GuardNotFormerCopy refuses the copy of an account that another host now has.
	GuardNotFormerCopy
	// GuardActive refuses an account that cannot commit.
	GuardActive

	// AllGuards is the policy of every route that policies does not list.
	AllGuards = GuardActive<<1 - 1
)

func (g Guards) String() string {
	var names []string
	for index, name := range []string{"StillHosted", "NotOvertaken", "ExpectedVersion", "NotMoving", "NotFormerCopy", "Active"} {
		if g&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return "[" + strings.Join(names, " ") + "]"
}

// policies has the guards of each route that waives any, by NSID or by a path outside XRPC.
var policies = func() map[string]Guards {
	byRoute := make(map[string]Guards)
	add := func(guards Guards, routes ...string) {
		for _, route := range routes {
			byRoute[route] = guards
		}
	}
	// A deactivated account keeps its private state up to date.
	add(AllGuards&^GuardActive,
		"app.bsky.graph.muteActor", "app.bsky.graph.unmuteActor", "app.bsky.graph.muteActorList", "app.bsky.graph.unmuteActorList",
		"app.bsky.graph.muteThread", "app.bsky.graph.unmuteThread", "app.bsky.notification.putPreferencesV2",
		"app.bsky.bookmark.createBookmark", "app.bsky.bookmark.deleteBookmark",
		"app.bsky.draft.createDraft", "app.bsky.draft.updateDraft", "app.bsky.draft.deleteDraft")
	// The read state only grows, so the order of requests does not matter.
	add(GuardStillHosted|GuardNotMoving, "app.bsky.notification.updateSeen")
	// A move sends preferences to its destination. The handler tells that from an app's request.
	add(GuardStillHosted|GuardNotOvertaken|GuardExpectedVersion, "app.bsky.actor.putPreferences")
	// An upload is part of a move too, so the handler refuses only the source. Its body cannot be sent again.
	add(GuardStillHosted, "com.atproto.repo.uploadBlob")
	add(GuardExpectedVersion, "com.atproto.repo.importRepo")
	// Their response cannot say that only an old copy has changed.
	add(GuardNotOvertaken|GuardNotFormerCopy, "social.mumble.server.changePassword", "com.atproto.server.updateEmail")
	// The owner and the operator control every copy, in every phase.
	add(GuardNotOvertaken,
		"/account", "/oauth/authorize", "com.atproto.server.resetPassword", "com.atproto.server.confirmEmail",
		"com.atproto.server.createAppPassword", "com.atproto.server.revokeAppPassword", "social.mumble.server.revokeAuthorization",
		"com.atproto.server.deleteAccount", "com.atproto.admin.updateAccountPassword", "com.atproto.admin.updateSubjectStatus",
		"com.atproto.admin.updateAccountEmail", "com.atproto.admin.updateAccountHandle",
		"social.mumble.admin.takeDownAccounts", "social.mumble.admin.reinstateAccounts", "social.mumble.admin.deleteAccounts")
	// These change the phase, so they read the identity themselves, and handover.Transition guards them.
	add(GuardNotOvertaken,
		"com.atproto.server.activateAccount", "com.atproto.server.deactivateAccount", hostapi.MethodRotateSigningKey,
		"com.atproto.identity.updateHandle", "com.atproto.identity.submitPlcOperation")
	add(GuardNotOvertaken|GuardExpectedVersion, "com.atproto.identity.signPlcOperation")
	add(0, handover.MethodFenceAccount, "com.atproto.identity.getRecommendedDidCredentials")
	return byRoute
}()

// GetPolicy returns the guards of a route, which is an NSID or a path outside XRPC.
func GetPolicy(route string) Guards {
	if guards, isListed := policies[route]; isListed {
		return guards
	}
	return AllGuards
}

// ListRoutesWithWaivers returns the routes whose policy is not AllGuards.
func ListRoutesWithWaivers() []string { return slices.Sorted(maps.Keys(policies)) }
