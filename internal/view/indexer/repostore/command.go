package repostore

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// Command is one entry of the replicated log. Exactly one of its pointer fields is set.
type Command struct {
	// Session must be that of the latest BeginTerm, so that a former leader changes nothing.
	Session uint64
	// Time is the proposer's clock, in Unix microseconds.
	Time int64

	Batch   *Batch
	Stage   *Stage
	Advance *Advance
	Handles *HandleResults
	Control *Control
	History *History
}

// Batch changes repositories together with the cursors of the inputs that caused the changes.
type Batch struct {
	// Number counts the session's batches from 1. After a gap, all later ones are rejected.
	Number         int64
	Updates        []Update
	ResumeState    repostate.ResumeState
	ImportProgress []byte // Stored unless it is empty.
}

// Update moves one repository to Head.
type Update struct {
	DID ids.DID
	// PreviousHash is the HashHead of the head that must be stored, or zero for no condition.
	PreviousHash uint64
	Head         repostate.Head
	Identity     *Identity // Nil if unchanged.
	Writes       []Write
	// UsesStaged makes the staged writes of DID part of this update. The account is withheld until
	// a job has applied them all.
	UsesStaged bool
	// LostRevs is added to that of the account.
	LostRevs viewstate.RevSet
	// KeptRevs are commits in the history of Head, which end their part of a lost range first. Unless it is empty, it needs format 8.
	KeptRevs viewstate.RevSet
	// Signature is that of Head.Commit, if it is known. Unless it is empty, it needs format 7 on every member.
	Signature Signature
}

// Identity is the part of an account's identity that a view serves.
type Identity struct {
	Host             string
	SigningKey       signing.PublicKey
	ClaimedHandle    string
	IsHandleVerified bool // False schedules a verification, unless one is unnecessary.
}

// Stage stores writes without a visible effect. With none, it discards those staged for DID.
// It also expands the bundle of DID.
type Stage struct {
	DID    ids.DID
	Writes []Write
}

// Advance does a bounded amount of work on the unfinished jobs of the accounts after a DID.
type Advance struct {
	After ids.DID
}

// HandleResults reports handle verifications.
type HandleResults struct {
	Results []HandleResult
}

// HandleResult is the outcome of one HandleTask.
type HandleResult struct {
	DID ids.DID
	// Handle and DueTime are those of the task. The result is ignored if the task was replaced.
	Handle       string
	DueTime      int64
	IsVerified   bool
	IsUnknown    bool // The handle could not be resolved now.
	IsReassigned bool // The handle resolves to another account, or to none while the account is not moving.
	IsRequest    bool // This is no outcome, and asks for a verification of the handle of DID.
}

// Control is an infrequent command. Exactly one field is set.
type Control struct {
	BeginTerm *BeginTerm `json:",omitempty"`
	// BuildLists applies a bounded part of the deferred changes to lists.
	BuildLists bool `json:",omitempty"`
	// Publish sets Metadata.IsPublished. It is rejected while a job or BuildLists is unfinished.
	Publish bool `json:",omitempty"`
	// ImportFrom moves a partition from PhaseStandby to PhaseImporting.
	ImportFrom []string `json:",omitempty"`
	// Activate moves a partition from PhaseImporting to PhaseActive.
	Activate bool `json:",omitempty"`
	// Retire moves a partition from PhaseActive to PhaseRetired. It is rejected while staged
	// writes are being applied, because the change feed does not contain them yet.
	Retire      []Successor         `json:",omitempty"`
	Withholding *Withholding        `json:",omitempty"`
	Takedown    *Takedown           `json:",omitempty"`
	Unannounced []ids.DID           `json:",omitempty"` // Accounts whose unannounced records the resume state has received.
	Correction  *IdentityCorrection `json:",omitempty"`

	// ReplayedGapEnd is in logs of format 6, and has no effect.
	ReplayedGapEnd int64 `json:",omitempty"`

	// CommitBlocks are signed commits of stored heads. They need format 7 on every member.
	CommitBlocks [][]byte `json:",omitempty"`
	// Superseded are accounts that have awaited their host for SupersededListingTime. Before format 7, an update removes their entries at once.
	Superseded []ids.DID `json:",omitempty"`
	// LabelTakedowns need format 7 on every member.
	LabelTakedowns []viewstate.LabelTakedown `json:",omitempty"`
}

func (c *Control) changesAccounts() bool {
	return c.Takedown != nil || c.Withholding != nil || c.Correction != nil || c.Unannounced != nil || c.Superseded != nil || c.CommitBlocks != nil || c.LabelTakedowns != nil
}

// BeginTerm starts the command's session, and initializes a new partition.
type BeginTerm struct {
	Slots     ids.SlotRange // Of a new partition.
	Phase     Phase         // Of a new partition.
	Schema    string        // Metadata.Schema.
	IsRestart bool          // No running member has confirmed that the state is current.
	// Rollback is stored from format 5 on.
	Rollback *viewstate.Rollback `json:",omitempty"`
}

// HashHead returns the value of Update.PreviousHash for head.
func HashHead(head repostate.Head) uint64 {
	var buffer [repostate.MaxHeadBytes]byte
	return xxhash.Sum64(head.Append(buffer[:0])) | 1
}

const (
	kindBatch = iota + 1
	kindStage
	kindAdvance
	kindHandles
	kindControl
	kindHistory
)

// estimateBytes is usually a little above the size of the encoding.
func (b *Batch) estimateBytes() (sizeBytes int) {
	const updateBytes, identityBytes, writeBytes = 32 + repostate.MaxHeadBytes, 128, 16
	for index := range b.Updates {
		update := &b.Updates[index]
		if sizeBytes += updateBytes + len(update.Signature); update.Identity != nil {
			sizeBytes += identityBytes
		}
		for index := range update.Writes {
			sizeBytes += writeBytes + len(update.Writes[index].path) + len(update.Writes[index].row.packed)
		}
	}
	return sizeBytes
}

// Encode returns the command's form in the log.
func (c *Command) Encode() ([]byte, error) {
	e := &wire.Encoder{}
	e.PutUint64(c.Session)
	e.PutInt(c.Time)
	switch {
	case c.Batch != nil:
		e.PutByte(kindBatch)
		e.Buffer = slices.Grow(e.Buffer, c.Batch.estimateBytes())
		e.PutInt(c.Batch.Number)
		wire.PutList(e, c.Batch.Updates, putUpdate)
		e.Buffer = c.Batch.ResumeState.Append(e.Buffer)
		e.PutBytes(c.Batch.ImportProgress)
	case c.Stage != nil:
		e.PutByte(kindStage)
		e.PutDID(c.Stage.DID)
		wire.PutList(e, c.Stage.Writes, putWrite)
	case c.Advance != nil:
		e.PutByte(kindAdvance)
		e.PutDID(c.Advance.After)
	case c.Handles != nil:
		e.PutByte(kindHandles)
		wire.PutList(e, c.Handles.Results, putHandleResult)
	case c.History != nil:
		e.PutByte(kindHistory)
		wire.PutList(e, c.History.Changes, func(e *wire.Encoder, change *[]byte) { e.PutBytes(*change) })
		e.PutBytes(c.History.Progress)
	default:
		control, err := json.Marshal(c.Control)
		if err != nil {
			return nil, err
		}
		e.PutByte(kindControl)
		e.PutBytes(control)
	}
	return e.Buffer, nil
}

// DecodeCommand reverses Encode. The result aliases data.
func DecodeCommand(data []byte) (*Command, error) {
	d := wire.NewDecoder(data)
	command := &Command{Session: d.ReadUint64(), Time: d.ReadInt()}
	switch kind := d.ReadUint8(); kind {
	case kindBatch:
		command.Batch = &Batch{
			Number:         d.ReadInt(),
			Updates:        wire.ReadList(d, readUpdate),
			ResumeState:    wire.ReadWith(d, repostate.DecodeResumeState),
			ImportProgress: d.ViewBytes(),
		}
	case kindStage:
		command.Stage = &Stage{DID: d.ReadDID(), Writes: wire.ReadList(d, readWrite)}
	case kindAdvance:
		command.Advance = &Advance{After: d.ReadDID()}
	case kindHandles:
		command.Handles = &HandleResults{Results: wire.ReadList(d, readHandleResult)}
	case kindHistory:
		command.History = &History{Changes: wire.ReadList(d, func(d *wire.Decoder, change *[]byte) { *change = d.ViewBytes() }), Progress: d.ViewBytes()}
	case kindControl:
		command.Control = new(Control)
		d.Fail(json.Unmarshal(d.ViewBytes(), command.Control))
	default:
		d.Fail(fmt.Errorf("unknown command kind %d", kind))
	}
	return command, d.Finish()
}

func putUpdate(e *wire.Encoder, update *Update) {
	e.PutDID(update.DID)
	e.PutUint64(update.PreviousHash)
	e.Buffer = update.Head.Append(e.Buffer)
	identity := update.Identity
	e.PutFlags(update.UsesStaged, identity != nil, !update.LostRevs.IsEmpty(), len(update.Signature) > 0, !update.KeptRevs.IsEmpty())
	if len(update.Signature) > 0 {
		e.PutBytes(update.Signature)
	}
	if !update.LostRevs.IsEmpty() {
		e.PutRevSet(update.LostRevs)
	}
	if !update.KeptRevs.IsEmpty() {
		e.PutRevSet(update.KeptRevs)
	}
	if identity != nil {
		e.PutString(identity.Host)
		e.PutKey(identity.SigningKey)
		e.PutString(identity.ClaimedHandle)
		e.PutFlags(identity.IsHandleVerified)
	}
	wire.PutList(e, update.Writes, putWrite)
}

func readUpdate(d *wire.Decoder, update *Update) {
	update.DID, update.PreviousHash, update.Head = d.ReadDID(), d.ReadUint64(), wire.ReadWith(d, repostate.DecodeHead)
	var hasIdentity, hasLostRevs, hasSignature, hasKeptRevs bool
	if d.ReadFlags(&update.UsesStaged, &hasIdentity, &hasLostRevs, &hasSignature, &hasKeptRevs); hasSignature {
		update.Signature = d.ViewBytes()
	}
	if hasLostRevs {
		update.LostRevs = d.ReadRevSet()
	}
	if hasKeptRevs {
		update.KeptRevs = d.ReadRevSet()
	}
	if hasIdentity {
		update.Identity = &Identity{Host: d.ReadString(), SigningKey: d.ReadKey(), ClaimedHandle: d.ReadString()}
		d.ReadFlags(&update.Identity.IsHandleVerified)
	}
	update.Writes = wire.ReadList(d, readWrite)
}

func putHandleResult(e *wire.Encoder, result *HandleResult) {
	e.PutDID(result.DID)
	e.PutString(result.Handle)
	e.PutInt(result.DueTime)
	e.PutFlags(result.IsVerified, result.IsUnknown, result.IsReassigned, result.IsRequest)
}

func readHandleResult(d *wire.Decoder, result *HandleResult) {
	result.DID, result.Handle, result.DueTime = d.ReadDID(), d.ReadString(), d.ReadInt()
	d.ReadFlags(&result.IsVerified, &result.IsUnknown, &result.IsReassigned, &result.IsRequest)
}
