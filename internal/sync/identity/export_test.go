package identity

import "slices"

// CountRetainedEntries returns how many of its newest entries the replica can return to a directory.
func (m *Replica) CountRetainedEntries() (int, error) {
	lines, _, err := m.database.readNewestBlocks(m.Seq())
	return len(slices.DeleteFunc(lines, isOmittedLine)), err
}
