package state

// GetTermID returns the random ID of the last term that this member has applied, or 0.
func (s *Store) GetTermID() int64 { return s.getLastTerm().id }

// GetTermStart returns the lowest seq that the same term can assign.
func (s *Store) GetTermStart() int64 { return s.getLastTerm().firstSeq }

func (s *Store) getLastTerm() term {
	s.machine.mutex.RLock()
	defer s.machine.mutex.RUnlock()
	if terms := s.machine.terms; len(terms) > 0 {
		return terms[len(terms)-1]
	}
	return term{}
}
