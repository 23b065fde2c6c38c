package proxy

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/preferences"
)

// MaxDrafts is the number of drafts of one account.
const MaxDrafts = 100

// draft is a draftView.
type draft struct {
	ID        syntax.TID      `json:"id"`
	Content   json.RawMessage `json:"draft"`
	CreatedAt time.Time       `json:"createdAt"`
	UpdatedAt time.Time       `json:"updatedAt"`
}

type draftsPreference struct {
	Items []draft `json:"items,omitempty"`
}

func getDraftID(stored draft) syntax.TID { return stored.ID }

func (d *draft) checkContent() error {
	var content struct{ Posts []struct{ Text *string } }
	err := json.Unmarshal(d.Content, &content)
	if err != nil || len(content.Posts) == 0 || slices.Contains(content.Posts, struct{ Text *string }{}) {
		return xrpc.InvalidRequest("the draft needs posts, each with a text")
	}
	return nil
}

func (x exchange) createDraft(context.Context) error {
	var created draft
	if err := xrpc.ReadJSON(x.r, preferences.MaxBytes, &created); err != nil {
		return err
	}
	err := preferences.UpdateItem(x.Backend, x.r, x.account, preferences.DraftsType, func(stored *draftsPreference) error {
		if len(stored.Items) >= MaxDrafts {
			return xrpc.NewError(http.StatusBadRequest, "DraftLimitReached", "the account has %d drafts, which is the limit", MaxDrafts)
		}
		created.ID = issueItemID(x, stored.Items, getDraftID)
		created.CreatedAt, created.UpdatedAt = created.ID.Time().UTC(), created.ID.Time().UTC()
		stored.Items = append(stored.Items, created)
		return created.checkContent()
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(x.w, object{"id": created.ID})
}

// updateDraft ignores an unknown ID, as its lexicon requires.
func (x exchange) updateDraft(context.Context) error {
	var input struct{ Draft draft }
	if err := xrpc.ReadJSON(x.r, preferences.MaxBytes, &input); err != nil {
		return err
	}
	return preferences.UpdateItem(x.Backend, x.r, x.account, preferences.DraftsType, func(stored *draftsPreference) error {
		if index := slices.IndexFunc(stored.Items, func(other draft) bool { return other.ID == input.Draft.ID }); index >= 0 {
			stored.Items[index].Content, stored.Items[index].UpdatedAt = input.Draft.Content, x.Committer.Clock.Now().UTC()
		}
		return input.Draft.checkContent()
	})
}

func (x exchange) deleteDraft(context.Context) error {
	var deleted draft
	if err := xrpc.ReadJSON(x.r, backend.MaxInputBytes, &deleted); err != nil {
		return err
	}
	return preferences.UpdateItem(x.Backend, x.r, x.account, preferences.DraftsType, func(stored *draftsPreference) error {
		stored.Items = slices.DeleteFunc(stored.Items, func(other draft) bool { return other.ID == deleted.ID })
		return nil
	})
}

func (x exchange) getDrafts(context.Context) error {
	var stored draftsPreference
	if err := preferences.ReadItem(x.Store, x.account.DID, preferences.DraftsType, &stored); err != nil {
		return err
	}
	page, output, err := selectItemPage(x, stored.Items, getDraftID)
	if err != nil {
		return err
	}
	output["drafts"] = page
	return xrpc.WriteJSON(x.w, output)
}
