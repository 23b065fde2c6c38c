package replication

import (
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

	mutex  sync.Mutex
	values map[string]uint64 // Durable and immutable.
}

func (t *generationTable) load(filesystem vfs.FS, directory string) error {
	t.fs, t.path, t.values = filesystem, filesystem.PathJoin(directory, generationsFileName), map[string]uint64{}
	return readJSONFile(t.fs, t.path, &t.values)
}

// getAll returns a map that the caller must not modify.
func (t *generationTable) getAll() map[string]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.values
}

// raise returns once the generation of url is durably at least generation.
func (t *generationTable) raise(url string, generation uint64) error {
	if t.getAll()[url] >= generation {
		return nil
	}
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	values := maps.Clone(t.getAll())
	values[url] = max(values[url], generation)
	if err := writeJSONFile(t.fs, t.path, values); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.values = values
	return nil
}

// mergeGenerations stores the generations that the polled members know, and withdraws every proof of a current disk
// that a later generation contradicts.
func (g *Group) mergeGenerations(poll pollResult) error {
	for peerURL, status := range poll.statuses {
		for url, generation := range status.Generations {
			if url == g.config.MemberURL && generation > g.generations.getAll()[url] && g.witness.IsDiskCurrent() {
				g.logger.Warn("this member has run with another disk since it last used this one", "reportedBy", peerURL)
				if err := g.witness.Revoke(); err != nil {
					return err
				}
			}
			if err := g.generations.raise(url, generation); err != nil {
				return err
			}
		}
	}
	for url, status := range poll.statuses {
		if status.Generations[url] < g.generations.getAll()[url] {
			status.IsDiskCurrent = false
			poll.statuses[url] = status
		}
	}
	return nil
}
