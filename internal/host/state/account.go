package state

import (
	"fmt"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Repo is the state of one account and its repository at one point of the log. It is immutable.
type Repo struct {
	*Account
	Head
}

// Account is the part of a Repo that commits do not change.
type Account struct {
	DID ids.DID
	// Version counts the changes of this struct, from 1.
	Version      int64
	Handle       string
	Email        string
	PasswordHash []byte // Empty if the account has no password.
	Sessions     []Session

	// State is changed only by Apply.
	handover.State
	// RevisionFloor is not zero from an import until the head is signed again. It is the highest
	// revision that this host had issued, which the imported head's may be below.
	RevisionFloor ids.TID

	Takendown bool
}

// Session is one sign-in. Its tokens are valid only while it is in Account.Sessions.
type Session struct {
	ID int64
	// RefreshCount counts refreshes, and RefreshedAt is the Unix time of the latest one.
	RefreshCount int64 `json:"Generation"`
	RefreshedAt  int64
}

// Head is the latest commit of a repository. It is zero, except for ChangeSeq, if the account is deleted.
type Head struct {
	Block       []byte // The signed commit, from which Commit, Rev and Data derive.
	Commit      cid.CID
	Rev         ids.TID
	Data        cid.CID
	Storage     StorageID
	RecordCount int64
	NodeCount   int64
	// DeferredPaths lists, each followed by a space, the records whose changes the stored MST nodes do not reflect.
	DeferredPaths []byte
	// CommitSeq is the seq of this commit's event, or 0 if it has none. Apply assigns it.
	CommitSeq int64
	// ChangeSeq is the seq of the account's latest event of any kind. Apply assigns it.
	ChangeSeq int64
}

// NewHead returns the head of a signed commit, whose block it retains.
func NewHead(signed repo.Head, storage StorageID, recordCount, nodeCount int64) Head {
	return Head{
		Block: signed.Block, Commit: signed.CID, Rev: signed.Commit.Rev, Data: signed.Commit.Data,
		Storage: storage, RecordCount: recordCount, NodeCount: nodeCount,
	}
}

// Clone returns a copy that the caller may modify.
func (a *Account) Clone() *Account {
	clone := *a
	clone.Sessions = slices.Clone(a.Sessions)
	return &clone
}

// Apply changes the hosting state of an account that is not shared.
func (a *Account) Apply(events ...handover.Event) (err error) {
	for index := 0; index < len(events) && err == nil; index++ {
		a.State, err = handover.Transition(a.State, events[index])
	}
	return err
}

// FindSession returns the index of a session, or -1.
func (a *Account) FindSession(id int64) int {
	return slices.IndexFunc(a.Sessions, func(session Session) bool { return session.ID == id })
}

// EndSessions removes the sessions whose ID matches from an account that is not shared.
func (a *Account) EndSessions(matches func(id int64) bool) {
	a.Sessions = slices.DeleteFunc(a.Sessions, func(session Session) bool { return matches(session.ID) })
}

// Status returns the hosting status, which is empty for an active account.
func (a *Account) Status() string {
	switch {
	case a.IsDeleted():
		return hostapi.StatusDeleted
	case a.Takendown:
		return hostapi.StatusTakendown
	case a.IsDeactivated():
		return hostapi.StatusDeactivated
	case a.IsDesynchronized():
		return hostapi.StatusDesynchronized
	case a.HasDeparted():
		return hostapi.StatusDeactivated
	}
	return ""
}

// CheckReadable returns the error for a public read of an inactive repository.
func (a *Account) CheckReadable() error {
	switch {
	case a.IsDeleted():
		return NewRepoNotFound(string(a.DID))
	case a.Takendown:
		return xrpc.NewError(http.StatusBadRequest, "RepoTakendown", "repository %s has been taken down", a.DID)
	case a.IsDeactivated():
		return xrpc.NewError(http.StatusBadRequest, "RepoDeactivated", "repository %s is deactivated", a.DID)
	case a.IsDesynchronized():
		return xrpc.NewError(http.StatusBadRequest, "RepoDesynchronized",
			"repository %s lost its last commits in a restore, and is hidden until its owner imports an export or activates it", a.DID)
	case a.HasDeparted():
		return xrpc.NewError(http.StatusBadRequest, "RepoDeactivated", "repository %s has left this host; read it at the host in its DID document", a.DID)
	}
	return nil
}

// CheckNotTakendown returns the error for a request by an account that is taken down or deleted.
func (a *Account) CheckNotTakendown() error {
	if a.Takendown || a.IsDeleted() {
		return xrpc.NewError(http.StatusUnauthorized, "AccountTakedown", "account %s has status %s", a.DID, a.Status())
	}
	return nil
}

// CheckWritable returns the reason why the account cannot commit.
func (a *Account) CheckWritable() error {
	switch {
	case a.Takendown || a.IsDeleted():
		return a.CheckNotTakendown()
	case a.IsDeactivated():
		return xrpc.NewError(http.StatusUnauthorized, "AccountDeactivated", "account %s is deactivated; call activateAccount first", a.DID)
	}
	switch a.Phase() {
	case handover.RotatingKey:
		return ErrRotatingKey
	case handover.MigratingIn:
		return newMigratedError("the move of %s to this host is incomplete; call activateAccount once its DID document names this host", a.DID)
	case handover.MigratingOut:
		return newMigratedError("account %s is moving to another host; complete the move, or call activateAccount to resume here", a.DID)
	case handover.Migrated:
		return newMigratedError("account %s has moved; write to the host in its DID document, or call activateAccount if that is this one", a.DID)
	case handover.Desynchronized:
		return newMigratedError("account %s lost commits in a restore; import an export that has them, or call activateAccount to resume without them", a.DID)
	}
	return nil
}

func newMigratedError(format string, did ids.DID) error {
	return xrpc.NewError(http.StatusBadRequest, "AccountMigrated", format, did)
}

// ErrRotatingKey refuses a write between the start and the end of a key rotation.
var ErrRotatingKey = xrpc.Unavailable("the account's signing key is being rotated")

// NewRepoNotFound returns the error for a DID or handle that the host does not have.
func NewRepoNotFound(identifier string) error {
	return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "this host has no repository for %.300q", identifier)
}

// Summarize returns the head and status as the synchronization API reports them.
func (r *Repo) Summarize() hostapi.Head {
	status := r.Status()
	return hostapi.Head{DID: r.DID, Rev: r.Rev, Commit: r.Commit, Active: status == "", Status: status}
}

// Rows and commands are sequences of DAG-CBOR values, without field names.

func (a *Account) encode(dst []byte) []byte {
	dst = dagcbor.AppendText(dst, a.DID)
	dst = appendIntegers(dst, a.Version, int64(a.RevisionFloor))
	for _, text := range []string{a.Handle, a.Email, a.OtherHost(), a.OtherKey()} {
		dst = dagcbor.AppendText(dst, text)
	}
	dst = dagcbor.AppendBytes(dst, a.PasswordHash)
	dst = appendPrivateKey(appendPrivateKey(dst, a.SigningKey()), a.PendingSigningKey())
	for _, flag := range []bool{a.IsDeactivated(), a.Takendown, a.IsDeleted(), a.IsFenced(), a.HasSignedMove()} {
		dst = dagcbor.AppendBool(dst, flag)
	}
	if a.IsDesynchronized() { // Every other account is encoded as in format 3.
		dst = dagcbor.AppendNull(dst)
	}
	dst = dagcbor.AppendArrayHeader(dst, len(a.Sessions))
	for _, session := range a.Sessions {
		dst = appendIntegers(dst, session.ID, session.RefreshCount, session.RefreshedAt)
	}
	return dst
}

// DecodeAccount reads an account in the encoding of its row.
func DecodeAccount(reader *dagcbor.Reader) *Account {
	account := &Account{
		DID:     ids.DID(reader.ReadText()),
		Version: reader.ReadInt(), RevisionFloor: ids.TID(reader.ReadInt()),
		Handle: string(reader.ReadText()), Email: string(reader.ReadText()),
	}
	flags := handover.Flags{OtherHost: string(reader.ReadText()), OtherKey: string(reader.ReadText())}
	account.PasswordHash = reader.ReadBytes()
	flags.SigningKey, flags.PendingSigningKey = readPrivateKey(reader), readPrivateKey(reader)
	flags.Deactivated, account.Takendown, flags.Deleted = reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	flags.Fenced, flags.HasSignedMove, flags.IsDesynchronized = reader.ReadBool(), reader.ReadBool(), reader.ReadNull()
	account.State = handover.NewState(flags)
	for range reader.ReadArrayHeader() {
		account.Sessions = append(account.Sessions, Session{ID: reader.ReadInt(), RefreshCount: reader.ReadInt(), RefreshedAt: reader.ReadInt()})
	}
	return account
}

func (h *Head) encode(dst []byte) []byte {
	if len(h.DeferredPaths) > 0 { // Few heads have any.
		dst = dagcbor.AppendBytes(dagcbor.AppendNull(dst), h.DeferredPaths)
	}
	return appendIntegers(dagcbor.AppendBytes(dst, h.Block), int64(h.Storage), h.RecordCount, h.NodeCount, h.CommitSeq, h.ChangeSeq)
}

// readHead leaves Commit, Rev and Data unset. Applying a command does not need them, and is serial.
func readHead(reader *dagcbor.Reader) Head {
	var deferredPaths []byte
	if reader.ReadNull() {
		deferredPaths = reader.ReadBytes()
	}
	return Head{
		DeferredPaths: deferredPaths,
		Block:         reader.ReadBytes(), Storage: StorageID(reader.ReadInt()), RecordCount: reader.ReadInt(), NodeCount: reader.ReadInt(),
		CommitSeq: reader.ReadInt(), ChangeSeq: reader.ReadInt(),
	}
}

// readAccountVersion reads only the start of an account.
func readAccountVersion(reader *dagcbor.Reader) int64 {
	reader.SkipValue()
	return reader.ReadInt()
}

// decodeRepo returns a Repo that shares memory with the rows.
func decodeRepo(accountRow, headRow []byte) (*Repo, error) {
	accountReader, headReader := dagcbor.NewReader(accountRow), dagcbor.NewReader(headRow)
	decoded := &Repo{Account: DecodeAccount(&accountReader), Head: readHead(&headReader)}
	if len(decoded.Block) > 0 {
		signed, err := repo.DecodeHead(decoded.Block)
		headReader.Fail(err)
		decoded.Commit, decoded.Rev, decoded.Data = signed.CID, signed.Commit.Rev, signed.Commit.Data
	}
	accountReader.Fail(headReader.Finish())
	if err := accountReader.Finish(); err != nil {
		return nil, fmt.Errorf("decoding the stored account %q: %w", decoded.DID, err)
	}
	return decoded, nil
}

func appendIntegers(dst []byte, values ...int64) []byte {
	for _, value := range values {
		dst = dagcbor.AppendInt(dst, value)
	}
	return dst
}

func appendPrivateKey(dst []byte, key signing.PrivateKey) []byte {
	if !key.Defined() {
		return dagcbor.AppendNull(dst)
	}
	return dagcbor.AppendBytes(dst, key.Bytes())
}

func readPrivateKey(reader *dagcbor.Reader) signing.PrivateKey {
	if reader.ReadNull() {
		return signing.PrivateKey{}
	}
	key, err := signing.ParsePrivateKey(reader.ReadBytes())
	reader.Fail(err)
	return key
}
