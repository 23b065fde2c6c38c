package accounts

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// Limits of invite codes.
const (
	// MaxInviteUses is the number of signups that one invite code can allow.
	MaxInviteUses = 1_000_000

	maxCreatedInviteCodes = 10_000
	maxAuditedInviteCodes = 100
	maxListedInviteUses   = 1000
	defaultInvitePageSize = 100
	maxInvitePageSize     = 500
)

// inviteOwner is the account of every code: users have none of their own.
const inviteOwner = "admin"

// InviteCode is com.atproto.server.defs#inviteCode. Its stored form has no Uses.
type InviteCode struct {
	Code string `json:"code"`
	// Available is the number of uses that the code was created with.
	Available  int         `json:"available"`
	Disabled   bool        `json:"disabled"`
	ForAccount string      `json:"forAccount"`
	CreatedBy  string      `json:"createdBy"`
	CreatedAt  time.Time   `json:"createdAt"`
	Uses       []InviteUse `json:"uses"`

	useCount int
}

// InviteUse is one signup with an InviteCode.
type InviteUse struct {
	UsedBy ids.DID   `json:"usedBy"`
	UsedAt time.Time `json:"usedAt"`
}

func storeInviteDetails(command *state.Command, invite InviteCode) error {
	row, err := json.Marshal(invite)
	command.Set(state.InviteDetailsKey(invite.Code), row)
	return err
}

// readInvite describes a code without its uses. Of one from before state.Format5, it knows only the remaining uses.
func (s *Service) readInvite(code string) (invite InviteCode, isUsable bool, _ error) {
	remainingUses, err := s.Store.ReadRow(state.InviteKey(code))
	invite = InviteCode{Code: code, ForAccount: inviteOwner, CreatedBy: inviteOwner, CreatedAt: time.Unix(0, 0).UTC(), Uses: []InviteUse{}}
	invite.Available, _ = strconv.Atoi(string(remainingUses))
	err = cmp.Or(err, s.Store.ReadJSONRow(state.InviteDetailsKey(code), &invite))
	return invite, remainingUses != nil, err
}

func (s *Service) storeNewInviteCodes(r *http.Request, codeCount, useCount int) (codes []string, _ error) {
	if useCount < 1 || useCount > MaxInviteUses {
		return nil, xrpc.InvalidRequest("useCount=%d is not from 1 to %d", useCount, MaxInviteUses)
	}
	var command state.Command
	invite := InviteCode{
		Available: useCount, ForAccount: inviteOwner, CreatedBy: administration.GetOperatorName(r),
		CreatedAt: s.Committer.Clock.Now().UTC().Truncate(time.Microsecond), Uses: []InviteUse{},
	}
	for range codeCount {
		invite.Code = strings.ToLower(rand.Text())
		codes = append(codes, invite.Code)
		command.Set(state.InviteKey(invite.Code), []byte(strconv.Itoa(useCount)))
		if err := storeInviteDetails(&command, invite); err != nil {
			return nil, err
		}
	}
	administration.Record(r, &command, administration.Entry{Action: "create-invites", Detail: fmt.Sprintf("codeCount=%d useCount=%d", codeCount, useCount)})
	return codes, s.Store.Execute(r.Context(), &command)
}

// formatFingerprints names the first maxAuditedInviteCodes of codes for the audit log, which must not reveal one.
func formatFingerprints(codes []string) (text string) {
	for _, code := range codes[:min(len(codes), maxAuditedInviteCodes)] {
		text += " " + administration.ComputeInviteFingerprint(code)
	}
	return text
}

func (s *Service) createInviteCode(w http.ResponseWriter, r *http.Request) error {
	var input struct{ UseCount int }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	codes, err := s.storeNewInviteCodes(r, 1, input.UseCount)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]string{"code": codes[0]})
}

func (s *Service) createInviteCodes(w http.ResponseWriter, r *http.Request) error {
	input := struct {
		CodeCount, UseCount int
		ForAccounts         []string
	}{CodeCount: 1}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.CodeCount < 1 || input.CodeCount > maxCreatedInviteCodes {
		return xrpc.InvalidRequest("codeCount=%d is not from 1 to %d", input.CodeCount, maxCreatedInviteCodes)
	}
	if len(input.ForAccounts) > 0 {
		return xrpc.InvalidRequest("forAccounts is not supported: accounts of this host have no invite codes")
	}
	codes, err := s.storeNewInviteCodes(r, input.CodeCount, input.UseCount)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]any{"codes": []map[string]any{{"account": inviteOwner, "codes": codes}}})
}

func (s *Service) disableInviteCodes(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ Codes []string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	codes, err := s.resolveInviteCodes(input.Codes)
	if err != nil {
		return err
	}
	var command state.Command
	for _, code := range codes {
		invite, isUsable, err := s.readInvite(code)
		if invite.Disabled = true; isUsable && err == nil {
			err = storeInviteDetails(&command, invite)
		}
		if err != nil {
			return err
		}
		command.Delete(state.InviteKey(invite.Code))
	}
	administration.Record(r, &command, administration.Entry{Action: "disable-invites", Detail: fmt.Sprintf("codeCount=%d%s", len(input.Codes), formatFingerprints(codes))})
	return s.Store.Execute(r.Context(), &command)
}

// resolveInviteCodes returns the code that each of texts is, or is the fingerprint of. It refuses an unknown one, so that
// an operator who has mistyped a code does not believe that it is disabled.
func (s *Service) resolveInviteCodes(texts []string) (codes []string, _ error) {
	codesByText := make(map[string]string)
	for _, prefix := range [][]byte{state.InviteKey(""), state.InviteDetailsKey("")} {
		err := store.Scan(s.Store.Group.Reader(), store.PrefixBounds(prefix), func(key, _ []byte) error {
			code := string(key[len(prefix):])
			codesByText[code], codesByText[administration.ComputeInviteFingerprint(code)] = code, code
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, text := range texts {
		code, isKnown := codesByText[strings.ToLower(strings.TrimSpace(text))]
		if !isKnown {
			return nil, xrpc.NewError(http.StatusBadRequest, "InvalidInviteCode", "this host has no invite code %.100q, so it has disabled none", text)
		}
		codes = append(codes, code)
	}
	return codes, nil
}

// listInvites returns every code, with the first uses by accounts that still exist.
func (s *Service) listInvites() (invites []*InviteCode, _ error) {
	byCode := make(map[string]*InviteCode)
	for _, prefix := range [][]byte{state.InviteKey(""), state.InviteDetailsKey("")} {
		err := store.Scan(s.Store.Group.Reader(), store.PrefixBounds(prefix), func(key, _ []byte) error {
			code := string(key[len(prefix):])
			if byCode[code] != nil {
				return nil
			}
			invite, _, err := s.readInvite(code)
			byCode[code], invites = &invite, append(invites, &invite)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return invites, s.Store.ScanSignups("", func(did ids.DID, signup state.Signup) error {
		if invite := byCode[signup.InviteCode]; invite != nil {
			if invite.useCount++; invite.useCount <= maxListedInviteUses {
				invite.Uses = append(invite.Uses, InviteUse{did, signup.CreatedAt})
			}
		}
		return nil
	})
}

// InvitePage is the output of com.atproto.admin.getInviteCodes.
type InvitePage struct {
	Codes  []*InviteCode `json:"codes"`
	Cursor string        `json:"cursor,omitempty"`
}

func (s *Service) getInviteCodes(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, limitError := xrpc.ParseLimit(query, defaultInvitePageSize, maxInvitePageSize)
	offset, err := xrpc.ParseInteger("cursor", query.Get("cursor"), 0, 0, math.MaxInt32)
	if err := cmp.Or(limitError, err); err != nil {
		return err
	}
	order := cmp.Or(query.Get("sort"), "recent")
	if order != "recent" && order != "usage" {
		return xrpc.InvalidRequest("sort=%.40q is neither recent nor usage", order)
	}
	invites, err := s.listInvites()
	if err != nil {
		return err
	}
	slices.SortFunc(invites, func(a, b *InviteCode) int {
		if order == "usage" && a.useCount != b.useCount {
			return b.useCount - a.useCount
		}
		return cmp.Or(b.CreatedAt.Compare(a.CreatedAt), strings.Compare(a.Code, b.Code))
	})
	page := InvitePage{Codes: append([]*InviteCode{}, invites[min(int(offset), len(invites)):]...)}
	if len(page.Codes) > limit {
		page.Codes, page.Cursor = page.Codes[:limit], strconv.Itoa(int(offset)+limit)
	}
	return xrpc.WriteJSON(w, page)
}
