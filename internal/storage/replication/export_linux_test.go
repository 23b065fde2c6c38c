package replication

import "errors"

// CheckRefusesEntries returns nil once this member has announced that its disk has no room for entries or a snapshot.
func (g *Group) CheckRefusesEntries() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.diskSpace.announced.IsRefusingEntries {
		return errors.New("this member accepts entries")
	}
	return nil
}
