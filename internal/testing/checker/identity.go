package checker

import (
	"encoding/json"
	"slices"

	"mumble.social/mumble/internal/testing/history"
)

// parseAuditLog returns the key of each epoch in a did:plc audit log, and the host of the last. A tombstone has neither.
func parseAuditLog(auditLog json.RawMessage) (signingKeys []string, finalHost string) {
	var entries []struct {
		Operation struct {
			VerificationMethods struct{ Atproto string }
			Services            map[string]struct{ Endpoint string }
		}
	}
	_ = json.Unmarshal(auditLog, &entries) // Without keys, every signature check fails.
	for _, entry := range entries {
		key, host := entry.Operation.VerificationMethods.Atproto, entry.Operation.Services["atproto_pds"].Endpoint
		if len(signingKeys) == 0 || key != signingKeys[len(signingKeys)-1] || host != finalHost {
			signingKeys, finalHost = append(signingKeys, key), host
		}
	}
	return signingKeys, finalHost
}

// checkIdentity checks that the directory has kept every acknowledged change, and has added no move to the last one.
func (c *checker) checkIdentity(a *account) {
	for _, change := range a.identityChanges {
		if change.Outcome != history.Acknowledged || len(a.signingKeys) == 0 {
			continue
		}
		c.report.Checked.IdentityChanges++
		short := *change
		short.Operation = nil
		evidence := []any{history.Event{DirectoryOperation: &short}}
		if change.SigningKey != "" && !slices.Contains(a.signingKeys, change.SigningKey) {
			c.addViolation(ruleLostIdentityChange, a.did, evidence, "the directory's log lacks the signing key %s", change.SigningKey)
		}
		mayMoveLater := func(other *history.DirectoryOperation) bool {
			return other != change && other.Host != "" && (other.Outcome == history.Unknown || other.Received > change.Sent)
		}
		if change.Host != "" && change.Host != a.finalHost && !slices.ContainsFunc(a.identityChanges, mayMoveLater) {
			c.addViolation(ruleLostIdentityChange, a.did, evidence, "the directory ends with host %q, expected %s", a.finalHost, change.Host)
		}
	}
}
