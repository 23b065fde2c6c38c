package hostapi

// Values of Subject.Type.
const (
	RepoSubjectType   = "com.atproto.admin.defs#repoRef"
	RecordSubjectType = "com.atproto.repo.strongRef"
	BlobSubjectType   = "com.atproto.admin.defs#repoBlobRef"
)

// SubjectStatus is the input and output of com.atproto.admin.updateSubjectStatus, and the output of getSubjectStatus.
type SubjectStatus struct {
	Subject     Subject     `json:"subject"`
	Takedown    *StatusFlag `json:"takedown,omitempty"`
	Deactivated *StatusFlag `json:"deactivated,omitempty"`
}

// Subject names an account by DID, a record by URI, or a blob by DID and CID. A Mumble host also accepts a handle for a DID.
type Subject struct {
	Type string `json:"$type"`
	DID  string `json:"did,omitempty"`
	URI  string `json:"uri,omitempty"`
	CID  string `json:"cid,omitempty"`
}

// StatusFlag says whether a status is in force.
type StatusFlag struct {
	Applied bool `json:"applied"`
	// Ref is the operator's reference for a takedown.
	Ref string `json:"ref,omitempty"`
}

// MethodRotateSigningKey is the procedure by which an account replaces its signing key. It has no input.
const MethodRotateSigningKey = "social.mumble.server.rotateSigningKey"

// RotatedKey is the output of MethodRotateSigningKey.
type RotatedKey struct {
	SigningKey string       `json:"signingKey"` // A did:key.
	Commit     LatestCommit `json:"commit"`     // The first head that it signed.
}
