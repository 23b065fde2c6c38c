package syncutil

import "sync"

// CombiningMutex is a mutex whose waiters can leave their critical sections to one of them. A contended sync.Mutex is idle
// while it wakes each next holder, and moves the data that it guards to that one's processor. Its zero value is unlocked.
type CombiningMutex struct {
	sync.Mutex
	groupMutex sync.Mutex
	group      *sectionGroup // The sections whose first goroutine waits for the mutex, or nil.
}

type sectionGroup struct {
	sections []func()
	done     chan struct{}
}

// Combine returns once section has run with the mutex held, perhaps on the goroutine of an earlier caller.
// section must not block or release the mutex.
func (m *CombiningMutex) Combine(section func()) {
	if m.TryLock() {
		defer m.Unlock()
		section()
		return
	}
	group, isFirst := m.joinGroup(section)
	if !isFirst {
		<-group.done
		return
	}
	defer close(group.done)
	m.Lock()
	defer m.Unlock()
	m.groupMutex.Lock()
	m.group = nil
	m.groupMutex.Unlock()
	for _, section := range group.sections {
		section()
	}
}

func (m *CombiningMutex) joinGroup(section func()) (group *sectionGroup, isFirst bool) {
	m.groupMutex.Lock()
	defer m.groupMutex.Unlock()
	if isFirst = m.group == nil; isFirst {
		m.group = &sectionGroup{done: make(chan struct{})}
	}
	m.group.sections = append(m.group.sections, section)
	return m.group, isFirst
}
