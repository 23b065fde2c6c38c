// Package verify compares what views serve with the load generator's model: single responses during the traffic,
// and every repository after it. A Checker is safe for concurrent use.
package verify

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

// Model is what is known about the accounts. The methods are those of population.Population. A revision of 0 is unknown.
type Model interface {
	DID(population.ID) string
	FindDID(did string) (population.ID, bool)
	URI(population.ID, population.Key) string
	ParseURI(uri string) (population.ID, population.Key, bool)
	PostText(population.ID, population.Key) string
	IsVolatile(population.ID) bool
	IsComplete(population.ID) bool
	GetLoadedRev(population.ID) ids.TID
	GetPresence(population.ID, population.Key, ids.TID) population.Presence
	ListPresent(id population.ID, kind population.Kind, rev ids.TID, after, before time.Time) []population.Key
	CountPosts(population.ID, ids.TID) (lowest, highest int)
	ListFollows(population.ID) []population.ID
	GetFollows(population.ID, ids.TID) map[population.ID]population.Presence
}

// ContentModel is a Model that also determines the fields of each profile and post.
type ContentModel interface {
	// CheckContent checks the decoded view of a post, or of a profile if key is population.ProfileKey.
	CheckContent(id population.ID, key population.Key, object map[string]any) error
}

// Checker checks decoded responses.
type Checker struct {
	model Model
}

// NewChecker returns a Checker of responses about model.
func NewChecker(model Model) *Checker { return &Checker{model: model} }

// Request is what was asked. The same Request is passed for each page of a list, in order.
type Request struct {
	NSID    string
	Subject population.ID  // The viewer of a timeline, else the actor or the author of the post.
	Post    population.Key // For an endpoint that takes URIs: the first of them.
	Term    string         // The name of the feed, or the search term.
	Limit   int            // 0 if the request has none.
	Public  bool           // No token was sent, so no block hides anything.

	// MustShow, if set, selects the volatile accounts whose loaded records the current page cannot omit.
	MustShow func(population.ID) bool
	// MayOmit says that the current page is marked as lacking records, so no absence from it is wrong.
	MayOmit bool

	ItemCount int // CheckResponse sets it to the length of the page, or to the unread count.

	seen map[string]bool // The items of the earlier pages.
}

// revisions is the revision at which one response shows each repository.
type revisions map[population.ID]ids.TID

// CheckResponse checks a successful response. subjectRev is the revision of request.Subject in its headers, or 0.
func (c *Checker) CheckResponse(request *Request, subjectRev ids.TID, body []byte) error {
	var document any
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	if err := decoder.Decode(&document); err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	shown := revisions{}
	if subjectRev != 0 {
		shown[request.Subject] = subjectRev
	}
	if err := c.checkValue(document, shown, request.MayOmit); err != nil {
		return err
	}
	var page page
	if err := json.Unmarshal(body, &page); err != nil {
		return fmt.Errorf("unexpected structure: %w", err)
	}
	return c.checkPage(request, &page, shown)
}

// checkValue checks every profile and post at any depth: authors, parents, quoted posts and reposters too.
func (c *Checker) checkValue(value any, shown revisions, mayOmit bool) error {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			if err := c.checkValue(item, shown, mayOmit); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, field := range value {
			if err := c.checkValue(field, shown, mayOmit); err != nil {
				return err
			}
		}
		if value["handle"] != nil {
			return c.checkProfile(value, shown, mayOmit)
		}
		if value["author"] != nil && value["cid"] != nil {
			return c.checkRecord(value, shown)
		}
	}
	return nil
}

func getString(object any, field string) string {
	fields, _ := object.(map[string]any)
	text, _ := fields[field].(string)
	return text
}

// checkRevision checks that a response shows a repository at one revision only.
func (c *Checker) checkRevision(id population.ID, object map[string]any, shown revisions) (ids.TID, error) {
	rev, err := ids.ParseTID(getString(object, "repoRev"))
	if err != nil {
		return 0, fmt.Errorf("repoRev of %s: %w", c.model.DID(id), err)
	}
	if other, found := shown[id]; found && other != rev {
		return 0, fmt.Errorf("%s is shown at both revisions %v and %v", c.model.DID(id), other, rev)
	}
	if loaded := c.model.GetLoadedRev(id); rev < loaded {
		return 0, fmt.Errorf("%s is shown at revision %v, after the view had %v", c.model.DID(id), rev, loaded)
	}
	shown[id] = rev
	return rev, nil
}

func (c *Checker) checkProfile(profile map[string]any, shown revisions, mayOmit bool) error {
	id, known := c.model.FindDID(getString(profile, "did"))
	if !known {
		return fmt.Errorf("profile of %q, which is not in the population", getString(profile, "did"))
	}
	if (mayOmit || c.model.IsVolatile(id)) && profile["repoRev"] == nil {
		return nil // The placeholder of an inactive, withheld or unknown account.
	}
	rev, err := c.checkRevision(id, profile, shown)
	if err != nil {
		return err
	}
	if number, found := profile["postsCount"].(json.Number); found && c.model.IsComplete(id) {
		count, err := number.Int64()
		if lowest, highest := c.model.CountPosts(id, rev); err != nil || int(count) < lowest || int(count) > highest {
			return fmt.Errorf("postsCount of %s at revision %v is %v, expected %d to %d", c.model.DID(id), rev, number, lowest, highest)
		}
	}
	return c.checkContent(id, population.ProfileKey, profile)
}

func (c *Checker) checkContent(id population.ID, key population.Key, object map[string]any) error {
	if model, hasContent := c.model.(ContentModel); hasContent {
		return model.CheckContent(id, key, object)
	}
	return nil
}

// checkRecord checks a post, or a notification, whose record may be of any kind.
func (c *Checker) checkRecord(post map[string]any, shown revisions) error {
	uri := getString(post, "uri")
	id, key, valid := c.model.ParseURI(uri)
	_, isNotification := post["isRead"]
	if !valid || !key.Kind().IsPost() && !isNotification || getString(post["author"], "did") != c.model.DID(id) {
		return fmt.Errorf("post %q by %q was never written", uri, getString(post["author"], "did"))
	}
	record, isQuoted := post["value"]
	if !isQuoted {
		record = post["record"]
	}
	if !isQuoted && !isNotification {
		if _, err := c.checkRevision(id, post, shown); err != nil {
			return err
		}
	}
	if c.model.GetPresence(id, key, shown[id]) == population.Absent {
		return fmt.Errorf("%s is shown at revision %v, which does not contain it", uri, shown[id])
	}
	if key.Kind().IsPost() {
		if text, expected := getString(record, "text"), c.model.PostText(id, key); text != expected {
			return fmt.Errorf("%s has the text %q, expected %q", uri, text, expected)
		}
		if err := c.checkContent(id, key, post); err != nil {
			return err
		}
	}
	block, err := dagcbor.Marshal(record)
	if err != nil || cid.SumCBOR(block).String() != getString(post, "cid") {
		return fmt.Errorf("the record of %s does not hash to its cid %s", uri, getString(post, "cid"))
	}
	return nil
}
