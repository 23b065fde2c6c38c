package daemon

import (
	"errors"
	"path/filepath"

	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/witness"
)

// OpenWitness returns the witness of one part of the data directory, whose files end at position. The caller closes it.
// Without a usable Config.WitnessDir, the witness proves nothing.
func (n *Node) OpenWitness(part string, position uint64) (*witness.Witness, error) {
	tokenPath := filepath.Join(n.DataDir, part+".witness-token")
	if n.witnessDir != "" {
		opened, err := witness.Open(witness.Options{Directory: n.witnessDir, TokenPath: tokenPath, Identity: n.identity + " " + part}, position)
		if err == nil {
			return opened, nil
		}
		n.Logger.Warn("--witness-dir is unusable, so a restart cannot prove that the disk is current", "error", err)
	}
	// An earlier witness does not learn of this process's writes.
	return new(witness.Witness), errors.Join(n.FS.RemoveAll(tokenPath), durable.SyncDirectory(n.FS, n.DataDir))
}
