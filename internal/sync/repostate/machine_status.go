package repostate

import (
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// NewMachine returns the machine of one repository. Its caller sets Head to the stored head before any input.
func NewMachine(did ids.DID, role Role) Machine {
	return Machine{DID: did, storesRecords: role.StoresRecords()}
}

// GetHostURL returns the host that answers for the account, or "" if it is tombstoned or has no host or key.
func (m *Machine) GetHostURL() string { return getHostURL(&m.Identity) }

// ListBuffered returns the reorder buffer, sorted by revision. The caller must not change it.
func (m *Machine) ListBuffered() []*ProvenCommit { return m.buffered }

// GetBufferedBytes returns the memory that the reorder buffer retains.
func (m *Machine) GetBufferedBytes() int { return m.bufferedBytes }

// IsRepairActive reports whether a step is scheduled or in flight.
func (m *Machine) IsRepairActive() bool { return m.repair.isActive() }

// IsRepairRequired reports whether the repair must survive a restart, and be retried until it succeeds.
func (m *Machine) IsRepairRequired() bool { return m.repair.isRequired }

// RequireRepair makes the active repair a required one.
func (m *Machine) RequireRepair() { m.repair.isRequired = true }

// RetryNow makes a required check due at now, whatever the backoff.
func (m *Machine) RetryNow(now time.Time) {
	m.repair.retryAt = time.Time{}
	m.RequestCheck(now, true)
}

// HasGap reports whether a signed commit has shown that commits are missing, and the host has not been asked yet.
func (m *Machine) HasGap() bool { return m.repair.hasGap() }

// IsCheckRequested reports whether the host must be asked, whichever commits arrive first.
func (m *Machine) IsCheckRequested() bool { return m.repair.isCheckRequested }

// IsStatusSuspected reports whether the next check may reveal a change of status, such as a takedown.
func (m *Machine) IsStatusSuspected() bool { return m.repair.isStatusSuspected }

// IsErasedAhead reports whether the host last served the account below the revision at which it was erased here.
func (m *Machine) IsErasedAhead() bool { return m.isErasedAhead }

// AwaitsActivation reports whether the new host has answered that the account is not active there yet.
func (m *Machine) AwaitsActivation() bool {
	return m.Head.State == AwaitingHost && !m.repair.activationDeadline.IsZero()
}

// GetTarget returns the host's head while it differs from ours, or nil.
func (m *Machine) GetTarget() *SignedCommit { return m.repair.target }

// GetAttempts returns the number of consecutive failures of the repair.
func (m *Machine) GetAttempts() int { return m.repair.attempts }

// GetStepInFlight returns the step that has started and has no answer yet, or StepNone.
func (m *Machine) GetStepInFlight() Step { return m.repair.inFlight }

// ObserveLinkedTarget records that signed prev links lead from the target of token to its head.
func (m *Machine) ObserveLinkedTarget(token StepToken) { m.repair.linkedTarget = token.Target }

// StoresRecords is that of the machine's Role.
func (m *Machine) StoresRecords() bool { return m.storesRecords }

// RepeatStatus asks the host for the account's status, and makes a transition announce it even if it equals the stored one.
func (m *Machine) RepeatStatus(now time.Time) {
	m.repeatsStatus = true
	m.RetryNow(now)
}

// IsRepeatingStatus reports whether the transition of RepeatStatus is still expected.
func (m *Machine) IsRepeatingStatus() bool { return m.repeatsStatus && m.repair.isActive() }
