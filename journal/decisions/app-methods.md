# The methods of the official app

## Problem

`bluesky-social/social-app` failed on most screens. To know which methods it needs, we listed every NSID in `src/` at aad853d1ab, and
assigned each to a screen by the files that use it. Mutes of accounts and lists and `getPreferences` go through `@bsky/sdk`, whose source we did not read.

Three guesses were wrong. The app searches with `searchPostsV2`, not `searchPosts`. Its notification screen uses
`getGroupedNotifications`, which `@atproto/api` 0.21 does not know. And it shows the tabs for lists and feeds only if the profile has `associated`.

## The list

New methods are bold. Names are under `app.bsky` or `com.atproto`.

| Screen | Methods |
|---|---|
| Sign-in | `describeServer`, `createSession`, `getSession`, `refreshSession`, `resolveHandle`, `getPreferences`, `putPreferences`, `labeler.getServices`, **`unspecced.getConfig`** |
| Home | `getTimeline`, `getFeed`, `getFeedGenerator`, `getFeedGenerators`, **`getListFeed`**, **`getPopularFeedGenerators`**, **`getSuggestedUsersForDiscover`**, **`bookmark.*`** |
| Profile | `getProfile`, `getProfiles`, `getAuthorFeed`, `getActorLikes`, `getFollows`, `getFollowers`, `getList`, `getListBlocks`, `muteActor`, `getMutes`, **`getActorFeeds`**, **`getLists`**, **`getListsWithMembership`**, **`getKnownFollowers`**, **`getSuggestedFollowsByActor`**, **`getActorStarterPacks`**, **`getStarterPack`**, **`getStarterPacksWithMembership`**, **`muteActorList`**, **`getListMutes`** |
| Thread | `getPostThreadV2`, `getPostThreadOtherV2`, `getPosts`, `getLikes`, `getRepostedBy`, `getQuotes`, **`muteThread`** |
| Notifications | `listNotifications`, `updateSeen`, **`getGroupedNotifications`**, **`notification.getPreferences`**, **`putPreferencesV2`** |
| Search | `searchActors`, `searchActorsTypeahead`, `getSuggestions`, **`searchPostsV2`**, **`searchStarterPacksV2`**, **`getTrends`**, **`unspecced.getSuggestedFeeds`**, **`getSuggestedStarterPacks`**, **`getSuggestedUsersForExplore`**, **`getSuggestedUsersForSeeMore`** |
| Compose | `applyWrites`, `uploadBlob`, `getRecord`, `putRecord`, **`draft.*`** |

`test/interop/app.test.js` runs on a host of three members and a view of two partitions of three. It checks the references and kinds in
`getGroupedNotifications`, but no test validates that method against its lexicon.

These answer 501, because an empty result would claim that the feature exists:

| Methods | Why |
|---|---|
| `chat.*`, `video.*`, `contact.*`, `registerPush`, `ageassurance.*`, `tools.ozone.*`, `getAtmosphere*` | Services of their own. The app permits access when it has no age configuration. |
| `searchTopics` | Behind a feature flag |
| `getPostVersions` | A view keeps only the signed current version. |
| Activity subscriptions | Merging subscribed authors into notifications needs a lower bound of time for each list, which the merger lacks. |

`viewer.knownFollowers` would add a lookup for each of the viewer's follows to every `getProfile`.

## Results that were placeholders

| Result | Now |
|---|---|
| `muteActor` with `onlyReposts` muted everything. | Scoped |
| `getPostThreadV2` always had `mutedByViewer: false`, and the host marked no author in it: it skipped every field named `value`. | Both are set. |
| `getQuotes` ignored `sort=top`. | Ranked |
| Search found parts of handles only among the authors of the last 200 posts. | [Indexed](search-index.md) |

A view's own feed still has the creator `handle.invalid` and the time 1970, since its lexicon requires both and no record exists.

## Private state

A view stores nothing private. Bookmarks, drafts, notification settings and all mutes are preferences at the host.

| Option | Verdict |
|---|---|
| Rows of their own | No shared limit, but backups and moves would need new methods, and a move through a standard host would lose them. |
| Preferences | Chosen. All of them share 256 KiB. |

In the first version `putPreferences` replaced that state too, so a client that wrote back a stale or partial copy erased acknowledged drafts. A review
found that. Stored state is now replaced only while the account is deactivated, as it is in a move.

The host cannot apply a list mute alone. Copying the members would be stale and unbounded. So it adds `mutedList=URI` to the request, the view
answers from the lookups that list blocks use, and the host filters by `mutedByList`.

An account with any such state has its responses decoded by the host. A timeline of 42 KB took 2.1 and 3.0 ms with a bookmark, and 2.4 and 2.3 ms
without, in two runs on a busy machine.

## Replies under a deleted reply

A reply names its parent and the root. Once the parent is deleted, nothing signed says where it was.

| Option | Verdict |
|---|---|
| Keep a tombstone with the deleted reply's parent | A view that backfills later lacks it, so views would disagree. It also retains deleted data. |
| A `notFoundPost` in the root's `replies` | `replies` would be longer than `replyCount`. |
| Index nested replies by root, and check their parents on read | Chosen: `detachedReplies` in `getPostThread`, and a not-found item at depth 1 in `getPostThreadV2`. |

It costs one row per nested reply, and one list and up to 100 lookups per read of a root. So in a larger thread only detached replies among the newest 100
nested ones appear. A detached reply's own URI always works.
