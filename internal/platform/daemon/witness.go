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
		opened, err := witness.Open(witness.Options{Directory: n.witnessDir, TokenPath: tokenPath, DiskFS: n.FS, Identity: n.identity + " " + part}, position)
		if err == nil {
			return opened, nil
		}
		n.Logger.Warn("--witness-dir is unusable, so a restart cannot prove that the disk is current", "error", err)
	}
	// An earlier witness does not learn of this process's writes.
	return new(witness.Witness), errors.Join(n.FS.RemoveAll(tokenPath), durable.SyncDirectory(n.FS, n.DataDir))
}

// WriteWitnessNote keeps content for this node's later processes, until a reboot. It does nothing without Config.WitnessDir.
func (n *Node) WriteWitnessNote(name string, content []byte) error {
	if n.witnessDir == "" {
		return nil
	}
	return witness.WriteNote(n.witnessDir, n.identity+" "+name, content)
}

// ReadWitnessNote returns the last content of WriteWitnessNote, or nil.
func (n *Node) ReadWitnessNote(name string) []byte {
	if n.witnessDir == "" {
		return nil
	}
	return witness.ReadNote(n.witnessDir, n.identity+" "+name)
}
