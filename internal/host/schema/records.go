package schema

// The schemas of the record types that views serve, and of the objects in them.

const (
	maxImageBytes     = 2_000_000
	maxThumbnailBytes = 1_000_000
	maxVideoBytes     = 300_000_000
	maxCaptionBytes   = 20_000
)

var (
	strongRef = checkObject(required("uri", checkATURI), required("cid", checkCID))

	aspectRatio = checkObject(required("width", checkInteger(1)), required("height", checkInteger(1)))
	avatar      = checkBlob(maxThumbnailBytes, "image/png", "image/jpeg")
	hashtag     = checkText(640, 64)

	selfLabels = checkUnion(map[string]rule{
		"com.atproto.label.defs#selfLabels": checkObject(
			required("values", checkArray(10, checkObject(required("val", checkText(128, unlimited)))))),
	})

	facets = checkArray(unlimited, checkObject(
		required("index", checkObject(required("byteStart", checkInteger(0)), required("byteEnd", checkInteger(0)))),
		required("features", checkArray(unlimited, checkUnion(map[string]rule{
			"app.bsky.richtext.facet#mention": checkObject(required("did", checkDID)),
			"app.bsky.richtext.facet#link":    checkObject(required("uri", checkURI)),
			"app.bsky.richtext.facet#tag":     checkObject(required("tag", hashtag)),
		}))),
	))

	image = checkObject(
		required("image", checkBlob(maxImageBytes, "image/*")),
		required("alt", anyText),
		optional("aspectRatio", aspectRatio),
	)
	imagesEmbed  = checkObject(required("images", checkArray(4, image)))
	galleryEmbed = checkObject(required("items", checkArray(20, checkUnion(map[string]rule{"app.bsky.embed.gallery#image": image}))))
	videoEmbed   = checkObject(
		required("video", checkBlob(maxVideoBytes, "video/mp4")),
		optional("captions", checkArray(20, checkObject(
			required("lang", checkLanguage), required("file", checkBlob(maxCaptionBytes, "text/vtt"))))),
		optional("alt", anyText),
		optional("aspectRatio", aspectRatio),
	)
	externalEmbed = checkObject(required("external", checkObject(
		required("uri", checkURI),
		required("title", anyText),
		required("description", anyText),
		optional("thumb", checkBlob(maxThumbnailBytes, "image/*")),
	)))
	recordEmbed = checkObject(required("record", strongRef))

	mediaEmbeds = map[string]rule{
		"app.bsky.embed.images":   imagesEmbed,
		"app.bsky.embed.gallery":  galleryEmbed,
		"app.bsky.embed.video":    videoEmbed,
		"app.bsky.embed.external": externalEmbed,
	}
	recordEmbeds = map[string]rule{
		"app.bsky.embed.record":          recordEmbed,
		"app.bsky.embed.recordWithMedia": checkObject(required("record", recordEmbed), required("media", checkUnion(mediaEmbeds))),
	}

	createdAt = required("createdAt", checkDatetime)
	reaction  = checkObject(required("subject", strongRef), createdAt, optional("via", strongRef))
	relation  = checkObject(required("subject", checkDID), createdAt, optional("via", strongRef))
)

// recordSchemas maps a collection to its schema.
var recordSchemas = map[string]recordSchema{
	"app.bsky.feed.like":    {checkKey: checkTIDKey, checkValue: reaction},
	"app.bsky.feed.repost":  {checkKey: checkTIDKey, checkValue: reaction},
	"app.bsky.graph.follow": {checkKey: checkTIDKey, checkValue: relation},
	"app.bsky.graph.block":  {checkKey: checkTIDKey, checkValue: relation},
	"app.bsky.feed.post": {checkKey: checkTIDKey, isRendered: true, checkValue: checkObject(
		required("text", checkText(3000, 300)),
		createdAt,
		optional("reply", checkObject(required("root", strongRef), required("parent", strongRef))),
		optional("embed", checkUnion(mediaEmbeds, recordEmbeds)),
		optional("facets", facets),
		optional("langs", checkArray(3, checkLanguage)),
		optional("labels", selfLabels),
		optional("tags", checkArray(8, hashtag)),
	)},
	"app.bsky.actor.profile": {checkKey: checkSelfKey, isRendered: true, checkValue: checkObject(
		optional("displayName", checkText(640, 64)),
		optional("description", checkText(2560, 256)),
		optional("pronouns", checkText(200, 20)),
		optional("website", checkURI),
		optional("avatar", avatar),
		optional("banner", avatar),
		optional("labels", selfLabels),
		optional("pinnedPost", strongRef),
		optional("joinedViaStarterPack", strongRef),
		optional("createdAt", checkDatetime),
	)},
	"app.bsky.feed.threadgate": {checkKey: checkTIDKey, checkValue: checkObject(
		required("post", checkATURI),
		createdAt,
		optional("allow", checkArray(5, checkUnion(map[string]rule{"app.bsky.feed.threadgate#listRule": checkObject(required("list", checkATURI))}))),
		optional("hiddenReplies", checkArray(300, checkATURI)),
	)},
	"app.bsky.feed.postgate": {checkKey: checkTIDKey, checkValue: checkObject(
		required("post", checkATURI),
		createdAt,
		optional("detachedEmbeddingUris", checkArray(50, checkATURI)),
		optional("embeddingRules", checkArray(5, checkUnion())),
	)},
	"app.bsky.graph.list": {checkKey: checkTIDKey, isRendered: true, checkValue: checkObject(
		required("purpose", anyText),
		required("name", checkText(64, unlimited)),
		createdAt,
		optional("description", checkText(3000, 300)),
		optional("descriptionFacets", facets),
		optional("avatar", avatar),
		optional("labels", selfLabels),
	)},
	"app.bsky.graph.listitem":  {checkKey: checkTIDKey, checkValue: checkObject(required("subject", checkDID), required("list", checkATURI), createdAt)},
	"app.bsky.graph.listblock": {checkKey: checkTIDKey, checkValue: checkObject(required("subject", checkATURI), createdAt)},
	"app.bsky.graph.starterpack": {checkKey: checkTIDKey, isRendered: true, checkValue: checkObject(
		required("name", checkText(500, 50)),
		required("list", checkATURI),
		createdAt,
		optional("description", checkText(3000, 300)),
		optional("descriptionFacets", facets),
		optional("feeds", checkArray(3, checkObject(required("uri", checkATURI)))),
	)},
	"app.bsky.feed.generator": {checkKey: func(string) error { return nil }, isRendered: true, checkValue: checkObject(
		required("did", checkDID),
		required("displayName", checkText(240, 24)),
		createdAt,
		optional("description", checkText(3000, 300)),
		optional("descriptionFacets", facets),
		optional("avatar", avatar),
		optional("labels", selfLabels),
	)},
}
