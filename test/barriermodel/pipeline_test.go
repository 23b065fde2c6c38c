package barriermodel

import "testing"

const (
	provisionalToAll   = "the standard stream carries provisional frames"
	reusesEarlierRead  = "a read that started before the frame arrived counts"
	signsBeforeReading = "the directory signs without a read that starts after the request"
	ignoresSubject     = "any certificate is accepted"
)

// read is the last read of the directory that a node has started.
type read struct {
	isStarted, isAfterFrame bool
	isDone, hasChange       bool
}

const relay, view = 0, 1

// pipelineState follows one frame that the former key signs after the acknowledgement.
type pipelineState struct {
	isAcknowledged bool
	hasFrame       [2]bool
	reads          [2]read
}

// expandPipeline lets the relay forward the frame at any time, and both nodes read the directory at any time.
func expandPipeline(state pipelineState, _ string, visit func(pipelineState)) {
	step := newStepper(state, visit)
	step(true, func(s *pipelineState) { s.isAcknowledged = true })
	step(state.isAcknowledged, func(s *pipelineState) { s.hasFrame[relay] = true })
	step(state.hasFrame[relay], func(s *pipelineState) { s.hasFrame[view] = true })
	for node, current := range state.reads {
		step(true, func(s *pipelineState) { s.reads[node] = read{isStarted: true, isAfterFrame: state.hasFrame[node]} })
		step(current.isStarted && !current.isDone, func(s *pipelineState) { s.reads[node].isDone, s.reads[node].hasChange = true, state.isAcknowledged })
	}
}

func classifyOverlap(state pipelineState, variant string) (isViolation, hasPassed bool) {
	for node, current := range state.reads { // The relay's barrier guards its standard stream.
		isPassed := current.isDone && (current.isAfterFrame || variant == reusesEarlierRead) || node == relay && variant == provisionalToAll
		if state.hasFrame[node] && isPassed {
			isViolation, hasPassed = isViolation || !current.hasChange, true
		}
	}
	return isViolation, hasPassed
}

func TestOverlappedBarriers(t *testing.T) {
	model[pipelineState]{pipelineState{}, expandPipeline, classifyOverlap}.checkVariants(t, provisionalToAll, reusesEarlierRead)
}

// A certificate's subject is an earlier value, or one that cannot exist before the frame: its hash, or a challenge
// that the view draws after receiving it. The relay may deliver any certificate that was ever signed.
const earlierSubject, frameSubject = 0, 1

type certificateState struct {
	isAcknowledged, isFrameIssued bool
	signerHasChange               bool // The signing member may lag.
	isRequested, isRead           [2]bool
	isSigned, isSignedStale       [2]bool
}

func expandCertificates(state certificateState, variant string, visit func(certificateState)) {
	step := newStepper(state, visit)
	step(true, func(s *certificateState) { s.isAcknowledged = true })
	step(state.isAcknowledged, func(s *certificateState) { s.isFrameIssued = true })
	for subject, isRequested := range state.isRequested {
		step(subject == earlierSubject || state.isFrameIssued, func(s *certificateState) { s.isRequested[subject] = true })
		step(isRequested, func(s *certificateState) { s.isRead[subject], s.signerHasChange = true, state.isAcknowledged })
		step(state.isRead[subject] || isRequested && variant == signsBeforeReading, func(s *certificateState) {
			s.isSigned[subject], s.isSignedStale[subject] = true, state.isSignedStale[subject] || !state.signerHasChange
		})
	}
}

func classifyCertificates(state certificateState, variant string) (isViolation, hasPassed bool) {
	isReplayed := variant == ignoresSubject && state.isFrameIssued && state.isSignedStale[earlierSubject]
	return state.isSignedStale[frameSubject] || isReplayed, state.isSigned[frameSubject]
}

func TestTransferableBarriers(t *testing.T) {
	model[certificateState]{certificateState{}, expandCertificates, classifyCertificates}.checkVariants(t, signsBeforeReading, ignoresSubject)
}
