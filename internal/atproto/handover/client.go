package handover

import "errors"

// Step is the progress of a migration, which the client stores durably.
type Step string

// The steps, in order.
const (
	StepCreate   Step = "create"   // Create an inactive account on the new host.
	StepCopy     Step = "copy"     // Copy the data while the old host still accepts writes.
	StepSwitch   Step = "switch"   // Stop writes, copy the rest, and publish the new host and key.
	StepActivate Step = "activate" // Let the new host accept writes.
	StepRetire   Step = "retire"   // Deactivate the account on the old host.
	StepDone     Step = "done"
)

// Action is an exchange of the client with a host or the directory. After one fails, the client plans again.
type Action string

// The actions of a migration and of its abort.
const (
	ActionCreate         Action = "create"           // Create the account on the new host, or Hosting.Retire there.
	ActionCopy           Action = "copy"             // Export from the old host, and import on the new one.
	ActionChooseMove     Action = "choose move"      // Durably replace Client.Move by one that follows the observed head.
	ActionFence          Action = "fence"            // Sign Client.Move, and Hosting.Fence on the old host.
	ActionPublish        Action = "publish"          // Submit Client.Move to the directory.
	ActionCopyLateWrites Action = "copy late writes" // Deactivate the old host's copy, and repeat ActionCopy if the owner agrees.
	ActionActivate       Action = "activate"         // Hosting.Activate on the new host.
	ActionRetire         Action = "retire"           // Hosting.Retire on the old host.
	ActionCancelMove     Action = "cancel move"      // Publish the operation of Client.Move that keeps the host.
	ActionReactivate     Action = "reactivate"       // Hosting.Activate on the old host.
)

// Client is the durable state of the owner's side of a migration.
type Client struct {
	Step Step `json:"step"`
	// Move is stored before the client sends its operation anywhere, so an abort knows of every one in flight.
	Move Move `json:"move,omitzero"`
	// IsFenced is set if the old host has acknowledged Move. A standard host can only be deactivated, which
	// anyone with a session can undo, and which a write in progress can outlast.
	IsFenced bool `json:"fenced,omitempty"`
}

// Plan returns the actions of the current step, and the step that follows once all have succeeded.
// That is empty if the current step is StepDone or unknown.
func (c Client) Plan(o Observation) (actions []Action, next Step) {
	switch c.Step {
	case StepCreate:
		return []Action{ActionCreate}, StepCopy
	case StepCopy:
		return []Action{ActionCopy}, StepSwitch
	case StepSwitch:
		return c.planSwitch(o)
	case StepActivate:
		return []Action{ActionActivate}, StepRetire
	case StepRetire:
		return []Action{ActionRetire}, StepDone
	}
	return nil, ""
}

func (c Client) planSwitch(o Observation) ([]Action, Step) {
	switch {
	case o.IsNamed && c.IsFenced:
		return nil, StepActivate
	case o.IsNamed:
		return []Action{ActionCopyLateWrites}, StepActivate
	case o.CanTakeEffect(c.Move): // It could nullify any later move, so there must be none.
		return []Action{ActionFence, ActionCopy, ActionPublish}, StepSwitch
	}
	return []Action{ActionChooseMove, ActionFence, ActionCopy, ActionPublish}, StepSwitch
}

// ErrPublished refuses an abort.
var ErrPublished = errors.New("the directory already names the new host or the key of a recovery, so the migration can only be completed")

// PlanAbort returns the actions after which Move cannot take effect and the old host accepts writes.
// ownerKey is the did:key of the client's rotation key.
func (c Client) PlanAbort(o Observation, ownerKey string) ([]Action, error) {
	switch {
	case o.IsNamed: // A recovery changes the directory in StepCreate.
		return nil, ErrPublished
	case c.Step == StepCreate || c.Step == StepCopy:
		return nil, nil
	case c.Move.Signer == ownerKey && o.CanTakeEffect(c.Move):
		return []Action{ActionCancelMove, ActionReactivate}, nil
	}
	// The old host cancels a move that it has signed. The owner's key would nullify one that has just been published.
	return []Action{ActionReactivate}, nil
}
