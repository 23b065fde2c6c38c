package state

import "bytes"

// supersededKey is present once the group has seen a later incarnation. Its value is the URL of the peer that has shown it.
var supersededKey = MetadataKey("superseded")

// SetSuperseded stores the result of GetSupersedingPeer, which may be empty.
func (c *Command) SetSuperseded(peerURL string) {
	c.Rows = append(c.Rows, Row{Key: supersededKey, Value: []byte(peerURL)})
}

// GetSupersedingPeer returns the URL of the relay or directory that has shown a later incarnation of the host, or "".
// 68e91c97 stored the byte 1 for any relay.
func (s *Store) GetSupersedingPeer() string {
	if peerURL := s.machine.supersedingPeer.Load(); peerURL != nil {
		return *peerURL
	}
	return ""
}

// IsSuperseded reports whether a configured peer has shown a later incarnation.
func (s *Store) IsSuperseded() bool {
	peerURL := s.GetSupersedingPeer()
	return peerURL != "" && s.IsPeer(peerURL)
}

// noteRow keeps supersedingPeer equal to its row. It takes effect before the row is visible, so no read follows it.
func (m *accountTable) noteRow(row Row) {
	if bytes.Equal(row.Key, supersededKey) {
		m.supersedingPeer.Store(new(string(row.Value)))
	}
}
