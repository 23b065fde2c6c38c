package replication

import (
	"context"
	"errors"
)

// FlushAndTrimLog does at once what the maintenance does under a steady load.
func (g *Group) FlushAndTrimLog(ctx context.Context) error {
	return errors.Join(g.flushStore(ctx), g.trimFlushedLog())
}

// CheckLogIsEmpty trims the log, and returns nil if that has left no entry for another member.
func (g *Group) CheckLogIsEmpty(ctx context.Context) error {
	err := errors.Join(g.sealAndFlushLog(ctx), g.FlushAndTrimLog(ctx))
	firstIndex, firstErr := g.log.FirstIndex()
	lastIndex, lastErr := g.log.LastIndex()
	if firstIndex <= lastIndex {
		err = errors.Join(err, errors.New("the log has entries"))
	}
	return errors.Join(err, firstErr, lastErr)
}

// CheckIsAbsent returns nil once this member counts the one at url as unresponsive.
func (g *Group) CheckIsAbsent(url string) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isResponsive(deriveMemberID(url)) {
		return errors.New("the member is responsive")
	}
	return nil
}

// CheckRefusesEntries returns nil once this member has announced that its disk has no room for entries or a snapshot.
func (g *Group) CheckRefusesEntries() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.diskSpace.announced.IsRefusingEntries {
		return errors.New("this member accepts entries")
	}
	return nil
}
