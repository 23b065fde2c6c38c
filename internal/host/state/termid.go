package state

// GetTermID returns the random ID of the last term that this member has applied, or 0.
func (s *Store) GetTermID() int64 {
	s.machine.mutex.RLock()
	defer s.machine.mutex.RUnlock()
	if terms := s.machine.terms; len(terms) > 0 {
		return terms[len(terms)-1].id
	}
	return 0
}
