// Package verify compares what views serve with the load generator's model: single responses during the traffic,
// and every repository after it. A Checker is safe for concurrent use.
package verify

import (
	"bytes"
	"encoding/json"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

// Checker checks decoded responses.
type Checker struct {
	model *population.Population
}

// NewChecker returns a Checker of responses about model.
func NewChecker(model *population.Population) *Checker { return &Checker{model: model} }

// Request is what was asked. The same Request is passed for each page of a list, in order.
type Request struct {
	NSID    string
	Subject population.ID  // The viewer of a timeline, else the actor or the author of the post.
	Post    population.Key // For an endpoint that takes URIs: the first of them.
	Limit   int
	Public  bool // No token was sent, so no block hides anything.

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
	if err := c.checkValue(document, shown); err != nil {
		return err
	}
	var page page
	if err := json.Unmarshal(body, &page); err != nil {
		return fmt.Errorf("unexpected structure: %w", err)
	}
	return c.checkPage(request, &page, shown)
}

// checkValue checks every profile and post at any depth: authors, parents, quoted posts and reposters too.
func (c *Checker) checkValue(value any, shown revisions) error {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			if err := c.checkValue(item, shown); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, field := range value {
			if err := c.checkValue(field, shown); err != nil {
				return err
			}
		}
		if value["handle"] != nil {
			return c.checkProfile(value, shown)
		}
		if value["author"] != nil && value["cid"] != nil {
			return c.checkPost(value, shown)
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
	if loaded := c.model.Account(id).LoadedRev; rev < loaded {
		return 0, fmt.Errorf("%s is shown at revision %v, after the view had %v", c.model.DID(id), rev, loaded)
	}
	shown[id] = rev
	return rev, nil
}

func (c *Checker) checkProfile(profile map[string]any, shown revisions) error {
	id, known := c.model.FindDID(getString(profile, "did"))
	if !known {
		return fmt.Errorf("profile of %q, which is not in the population", getString(profile, "did"))
	}
	if c.model.IsVolatile(id) && profile["repoRev"] == nil {
		return nil // The placeholder of an inactive or withheld account.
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
	return nil
}

func (c *Checker) checkPost(post map[string]any, shown revisions) error {
	uri := getString(post, "uri")
	id, key, valid := c.model.ParseURI(uri)
	if !valid || !key.Kind().IsPost() || getString(post["author"], "did") != c.model.DID(id) {
		return fmt.Errorf("post %q by %q was never written", uri, getString(post["author"], "did"))
	}
	record, isQuoted := post["value"]
	if !isQuoted {
		record = post["record"]
		if _, err := c.checkRevision(id, post, shown); err != nil {
			return err
		}
	}
	if c.model.GetPresence(id, key, shown[id]) == population.Absent {
		return fmt.Errorf("%s is shown at revision %v, which does not contain it", uri, shown[id])
	}
	if text, expected := getString(record, "text"), c.model.PostText(id, key); text != expected {
		return fmt.Errorf("%s has the text %q, expected %q", uri, text, expected)
	}
	block, err := dagcbor.Marshal(record)
	if err != nil || cid.SumCBOR(block).String() != getString(post, "cid") {
		return fmt.Errorf("the record of %s does not hash to its cid %s", uri, getString(post, "cid"))
	}
	return nil
}
