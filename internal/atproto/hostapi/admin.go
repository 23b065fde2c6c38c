package hostapi

// RepoSubjectType is the $type of a Subject that is an account.
const RepoSubjectType = "com.atproto.admin.defs#repoRef"

// SubjectStatus is the input and output of com.atproto.admin.updateSubjectStatus, and the output of getSubjectStatus.
type SubjectStatus struct {
	Subject     Subject     `json:"subject"`
	Takedown    *StatusFlag `json:"takedown,omitempty"`
	Deactivated *StatusFlag `json:"deactivated,omitempty"`
}

// Subject names an account by DID. A Mumble host also accepts a handle.
type Subject struct {
	Type string `json:"$type"`
	DID  string `json:"did"`
}

// StatusFlag says whether a status is in force.
type StatusFlag struct {
	Applied bool `json:"applied"`
}

// MethodRotateSigningKey is the procedure by which an account replaces its signing key. It has no input.
const MethodRotateSigningKey = "social.mumble.server.rotateSigningKey"

// RotatedKey is the output of MethodRotateSigningKey.
type RotatedKey struct {
	SigningKey string       `json:"signingKey"` // A did:key.
	Commit     LatestCommit `json:"commit"`     // The first head that it signed.
}
