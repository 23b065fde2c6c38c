package seals

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

const modelMutesType = privateTypePrefix + "MutesPref"

// modelAccount is the state of an account in plain values.
type modelAccount struct {
	Password, Email, Handle                         string
	EmailConfirmed, Deactivated, Takendown, Deleted bool
	AppPasswords                                    map[string]string // Their names, by their text.
	Sessions, Takedowns, Mutes                      map[string]bool
}

// modelRequest is an acknowledged request. before is the account on the host that accepted it.
type modelRequest struct {
	time                ids.TID
	kind, item, session string
	isApplied           bool
	authority           Authority
	before              modelAccount
}

func (r modelRequest) String() string {
	return fmt.Sprintf("\n%s %s %q session=%s isApplied=%t authority=%d password=%s email=%s", r.time, r.kind, r.item, r.session, r.isApplied, r.authority, r.before.Password, r.before.Email)
}

func (r modelRequest) formatAppPassword() string { return r.time.String() + " by " + r.session }

func setMember(set map[string]bool, member string, isPresent bool) {
	if delete(set, member); isPresent {
		set[member] = true
	}
}

// applyRequest is the specification: r grants access only if its credential is valid in a, and revokes it in any case.
func (a modelAccount) applyRequest(r modelRequest) modelAccount {
	a.AppPasswords, a.Sessions, a.Takedowns, a.Mutes = maps.Clone(a.AppPasswords), maps.Clone(a.Sessions), maps.Clone(a.Takedowns), maps.Clone(a.Mutes)
	isValid := r.authority == AuthorityAdministrator || r.authority == AuthorityEmail && r.before.Email == a.Email || r.authority == AuthorityPassword && r.before.Password == a.Password
	switch {
	case r.kind == "takedown":
		a.Takendown = r.isApplied
	case r.kind == "record takedown":
		setMember(a.Takedowns, r.item, r.isApplied)
	case a.Deleted:
	case r.kind == "deletion":
		return modelAccount{Deleted: true, Takendown: a.Takendown, Takedowns: a.Takedowns, AppPasswords: map[string]string{}, Sessions: map[string]bool{}, Mutes: map[string]bool{}}
	case r.kind == "password":
		if clear(a.Sessions); isValid || r.before.Password == a.Password {
			clear(a.AppPasswords)
			a.Password = map[bool]string{true: r.time.String(), false: string(revokedPasswordHash)}[isValid]
		}
	case r.kind == "email" && isValid:
		a.Email, a.EmailConfirmed = r.item, r.item == r.before.Email && r.before.EmailConfirmed
	case r.kind == "confirmation" && isValid && !r.before.EmailConfirmed:
		a.EmailConfirmed = true
	case r.kind == "deactivation" && (r.isApplied || isValid):
		a.Deactivated = r.isApplied
	case r.kind == "app password" && !r.isApplied:
		maps.DeleteFunc(a.AppPasswords, func(_, name string) bool { return name == r.item })
	case r.kind == "app password" && isValid && (r.session == "" || a.Sessions[r.session]):
		a.AppPasswords[r.formatAppPassword()] = r.item
	case r.kind == "sign-out":
		delete(a.Sessions, r.session)
	case r.kind == "mute":
		setMember(a.Mutes, r.item, r.isApplied)
	case r.kind == "handle":
		a.Handle = r.time.String()
	}
	return a
}

// modelHistory is the state of one host.
type modelHistory struct {
	seal     *Seal
	requests map[ids.TID]modelRequest
}

type modelRun struct {
	*testing.T
	random *rand.Rand
	now    time.Time
}

func (m *modelRun) check(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m *modelRun) advanceClock() ids.TID {
	m.now = m.now.Add(2 * time.Second)
	return ids.NewTID(m.now, 0)
}

func (m *modelRun) decodeAccount(seal *Seal) modelAccount {
	details, err := parseDetails(seal.Details)
	m.check(err)
	a := modelAccount{
		string(seal.Account.PasswordHash), seal.Account.Email, seal.Account.Handle, details.EmailConfirmed, seal.Account.IsDeactivated(), seal.Account.Takendown, seal.Account.IsDeleted(),
		map[string]string{}, map[string]bool{}, map[string]bool{}, map[string]bool{},
	}
	for _, password := range details.AppPasswords {
		a.AppPasswords[string(password.Hash)] = password.Name[:1]
	}
	for _, session := range seal.Account.Sessions {
		a.Sessions[strconv.FormatInt(session.ID, 10)] = true
	}
	for _, item := range details.Takedowns {
		a.Takedowns[item] = true
	}
	var row struct{ Preferences []struct{ Threads []string } }
	_ = json.Unmarshal(seal.Extension.Preferences, &row) // A deleted account has none.
	for _, preference := range row.Preferences {
		for _, thread := range preference.Threads {
			a.Mutes[thread] = true
		}
	}
	return a
}

// encodeAccount returns the seal that follows previous after r, whose result is a.
func (m *modelRun) encodeAccount(a modelAccount, previous *Seal, r modelRequest) *Seal {
	account := &state.Account{PasswordHash: []byte(a.Password), Email: a.Email, Handle: a.Handle, Takendown: a.Takendown}
	account.State = handover.NewState(handover.Flags{Deactivated: a.Deactivated, Deleted: a.Deleted})
	details, err := parseDetails(previous.Details)
	m.check(err)
	details.EmailConfirmed, details.Takedowns = a.EmailConfirmed, slices.Sorted(maps.Keys(a.Takedowns))
	details.AppPasswords = slices.DeleteFunc(details.AppPasswords, func(password appPassword) bool { return a.AppPasswords[string(password.Hash)] == "" })
	created := appPassword{AppPassword: state.AppPassword{Name: a.AppPasswords[r.formatAppPassword()], Hash: []byte(r.formatAppPassword())}}
	for _, text := range slices.Sorted(maps.Keys(a.Sessions)) {
		session := state.Session{ID: int64(text[0] - '0')}
		if account.Sessions = append(account.Sessions, session); text == r.session {
			created.Creator = &session
		}
	}
	if created.Name != "" {
		details.AppPasswords = append(details.AppPasswords, created)
	}
	seal := &Seal{IssuedAt: r.time, Account: account, Extension: &sealExtension{}}
	seal.Details, err = json.Marshal(details)
	m.check(err)
	seal.Extension.Preferences, err = json.Marshal(map[string]any{"preferences": []any{map[string]any{"$type": modelMutesType, "threads": slices.AppendSeq([]string{}, maps.Keys(a.Mutes))}}})
	m.check(err)
	return seal
}

// addRequest executes a random request, or none if the host would refuse it. startTime is 0 on a host that has read every relay.
func (m *modelRun) addRequest(h modelHistory, startTime ids.TID) modelHistory {
	kinds := []string{"takedown", "record takedown", "password", "email", "confirmation", "deactivation", "app password", "app password", "sign-out", "mute", "handle"}
	r := modelRequest{time: m.advanceClock(), kind: kinds[m.random.IntN(len(kinds))], item: strconv.Itoa(m.random.IntN(3)), isApplied: m.random.IntN(3) > 0, before: m.decodeAccount(h.seal)}
	if session := strconv.Itoa(m.random.IntN(3)); r.before.Sessions[session] { // Otherwise the client signs in.
		r.session = session
	}
	if startTime == 0 && m.random.IntN(50) == 0 {
		r.kind = "deletion"
	}
	r.authority = map[string]Authority{"password": Authority(m.random.IntN(3)), "confirmation": AuthorityEmail, "deactivation": Authority(2 * m.random.IntN(2))}[r.kind]
	if r.before.Deleted || r.authority == AuthorityEmail && r.before.Email == "" || r.authority == AuthorityPassword && r.before.Password == string(revokedPasswordHash) {
		return h
	}
	next := modelHistory{m.encodeAccount(r.before.applyRequest(r), h.seal, r), maps.Clone(h.requests)}
	if next.requests[r.time] = r; startTime == 0 {
		return next
	}
	intent := Intent{Authority: r.authority, AssignedFields: map[string][]Field{
		"takedown": {FieldTakendown}, "record takedown": {FormatTakedownField(r.item)}, "email": {FieldEmail}, "deactivation": {FieldDeactivated, FieldArrival},
		"mute": {FormatPreferenceField(modelMutesType, "threads", strconv.Quote(r.item))},
	}[r.kind]}
	if r.kind == "app password" && !r.isApplied {
		intent.AssignedFields = []Field{FormatAppPasswordField(r.item)}
	}
	m.check(next.seal.RecordChange(h.seal, startTime, intent))
	return next
}

func (m *modelRun) mergeHistories(a, b modelHistory) modelHistory {
	seal, err := combineSeals(a.seal, b.seal, func(_, _ *Seal) (bool, error) { return false, nil })
	m.check(err)
	if !seal.Reflects(a.seal) || !seal.Reflects(b.seal) {
		m.Fatalf("version %v does not reflect %v and %v", seal.GetVersion(), a.seal.GetVersion(), b.seal.GetVersion())
	}
	requests := maps.Clone(a.requests)
	maps.Copy(requests, b.requests)
	return modelHistory{seal, requests}
}

// Each branch continues a random backup. Two are merged exactly as specified. With more, a credential that one merge has
// discarded cannot return, so the result may also lack passwords.
func TestMergeMatchesModel(t *testing.T) {
	initial := modelAccount{Password: "initial", AppPasswords: map[string]string{}, Sessions: map[string]bool{"1": true, "2": true}, Takedowns: map[string]bool{}, Mutes: map[string]bool{}}
	for seed := range uint64(600) {
		m := &modelRun{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)}
		initial.Email = []string{"", "0"}[m.random.IntN(2)]
		backups := []modelHistory{{m.encodeAccount(initial, &Seal{}, modelRequest{time: m.advanceClock()}), map[ids.TID]modelRequest{}}}
		selectBackup := func() modelHistory { return backups[m.random.IntN(len(backups))] }
		isPairwise := seed%2 == 0
		var lastStates []modelHistory
		for branch := range 2 + m.random.IntN(11) {
			history, startTime := selectBackup(), ids.TID(0)
			if branch > 0 {
				startTime = m.advanceClock()
			}
			for range 1 + m.random.IntN(6) {
				if !isPairwise && m.random.IntN(5) == 0 {
					history = m.mergeHistories(history, selectBackup())
				}
				history = m.addRequest(history, startTime)
				backups = append(backups, history)
			}
			lastStates = append(lastStates, history)
		}
		merged := selectBackup()
		for _, index := range m.random.Perm(len(lastStates)) {
			if isPairwise {
				merged = selectBackup()
			}
			merged = m.mergeHistories(merged, lastStates[index])
			expected, actual := initial, m.decodeAccount(merged.seal)
			for _, requestTime := range slices.Sorted(maps.Keys(merged.requests)) {
				expected = expected.applyRequest(merged.requests[requestTime])
			}
			if !isPairwise && actual.Password == string(revokedPasswordHash) {
				expected.Password = actual.Password
			}
			maps.DeleteFunc(expected.AppPasswords, func(text, _ string) bool {
				_, creator, _ := strings.Cut(text, " by ") // Its sign-out in another branch also revokes an earlier one.
				return actual.AppPasswords[text] == "" && (!isPairwise || creator != "" && !expected.Sessions[creator])
			})
			if !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d:\n  actual %+v\nexpected %+v\nrequests: %v", seed, actual, expected, merged.requests)
			}
		}
	}
}
