package replication

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A witness cannot see that its member has meanwhile run on another machine. That run began without a witness, so it
// had to reach enough peers to meet every majority. Each such start raises the member's generation on those peers' disks,
// and a witness counts only if no member of a majority knows a later generation than its disk.

const generationsFileName = "generations.json"

// generationTable stores the highest known generation of each member, by URL. It is safe for concurrent use.
type generationTable struct {
	fs         vfs.FS
	path       string
	writeMutex sync.Mutex // Held during a write of the file.

	mutex         sync.Mutex
	values, saved map[string]uint64 // Immutable.
}

func (t *generationTable) load(filesystem vfs.FS, directory string) error {
	t.fs, t.path, t.values = filesystem, filesystem.PathJoin(directory, generationsFileName), map[string]uint64{}
	err := readJSONFile(t.fs, t.path, &t.values)
	t.saved = t.values
	return err
}

// getAll returns a map that the caller must not modify.
func (t *generationTable) getAll() map[string]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.values
}

// raise makes the generation of url at least generation, in memory, and reports whether that changed it.
func (t *generationTable) raise(url string, generation uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.values[url] >= generation {
		return false
	}
	t.values = maps.Clone(t.values)
	t.values[url] = generation
	return true
}

func (t *generationTable) isSaved() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Equal(t.values, t.saved)
}

func (t *generationTable) save() error {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	if t.isSaved() {
		return nil
	}
	values := t.getAll()
	if err := writeJSONFile(t.fs, t.path, values); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.saved = values
	return nil
}

// recordGeneration stores the generation of another member. It waits only briefly for the disk, because a member whose
// disk is stalled must still let the other two of three form a majority.
func (g *Group) recordGeneration(ctx context.Context, url string, generation uint64) {
	if !g.witness.generations.raise(url, generation) {
		return
	}
	g.signals.rollbackWriter.Notify()
	ctx, cancel := context.WithTimeout(ctx, g.getPeerTimeout()/2)
	defer cancel()
	_ = g.waitUntil(ctx, g.witness.generations.isSaved)
}

// mergeGenerations stores the generations that the polled members know, and withdraws every proof of a current disk
// that a later generation contradicts.
func (g *Group) mergeGenerations(poll pollResult) error {
	for peerURL, status := range poll.statuses {
		for url, generation := range status.Generations {
			if url == g.config.MemberURL && generation > g.witness.generations.getAll()[url] && g.IsDiskCurrent() {
				g.logger.Warn("this member has run with another disk since it last used this one", "reportedBy", peerURL)
				if err := errors.Join(g.revokeShutdownMark(), g.witness.Revoke()); err != nil {
					return err
				}
			}
			g.witness.generations.raise(url, generation)
		}
	}
	for url, status := range poll.statuses {
		if status.Generations[url] < g.witness.generations.getAll()[url] {
			status.IsDiskCurrent = false
			poll.statuses[url] = status
		}
	}
	return g.witness.generations.save()
}
