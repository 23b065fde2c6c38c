package stream

import (
	"crypto/sha256"
	"encoding/base64"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
)

// matchMessage replaces a frame that has the requested digest. No frame is that short.
const matchMessage = "\x00"

// ComputeDigest returns the base64 SHA-256 of frame with seq=1, which is the same on every relay, or "" if frame has no seq.
func ComputeDigest(frame []byte) string {
	const maxSeqBytes = 9
	renumbered, err := firehose.AppendWithSeq(AllocateFrame(len(frame) + maxSeqBytes)[:0], frame, 1)
	if err != nil {
		return ""
	}
	defer RecycleFrame(renumbered)
	digest := sha256.Sum256(renumbered)
	return base64.StdEncoding.EncodeToString(digest[:])
}

// SelectMessage returns what getFrames sends for the frame of Seqs[index].
func (r *FrameRequest) SelectMessage(index int, frame []byte) []byte {
	if r.hasDigest(index) && r.Digests[index] == ComputeDigest(frame) {
		return []byte(matchMessage)
	}
	if r.omitsProof(index) {
		if shorter, ok := repo.AppendFrameWithoutProof(nil, frame); ok && len(shorter) < len(frame) {
			return shorter
		}
	}
	return frame
}

func (r *FrameRequest) omitsProof(index int) bool {
	return index < len(r.OmitsProof) && r.OmitsProof[index]
}

func (r *FrameRequest) hasDigest(index int) bool {
	return index < len(r.Digests) && r.Digests[index] != ""
}
