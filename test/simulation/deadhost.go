package simulation

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/view"
)

// settlingTime lets every relay receive the last commits, and every partition record them.
const settlingTime = 5 * time.Second

// outageRecordingTime covers the interval of an idle host's listings, a slow request, and a write of the record.
const outageRecordingTime = 15 * time.Second

// strandedAccount is an active account of the host that is gone.
type strandedAccount struct {
	*account
	lastRev, lastPath string
}

// destroyHost follows the checks of a converged network. One host ends for good, and its repositories must outlive it: in a view
// that reboots or gets an old disk, in a new view that imports them, and on the host to which an owner moves from an export.
func (w *world) destroyHost() {
	index, source := w.random.IntN(len(w.hosts)), w.views[0]
	storage := source.getStorage()
	w.sleep(settlingTime)
	storage.saveOldDisks()
	stranded := w.writeLastPosts(w.hosts[index], source)
	for _, a := range stranded { // If the liar withholds a post, only the audit finds it.
		w.waitUntil(source.name+" has the last post of "+a.name, func() error {
			var status struct{ Rev string }
			if err := w.send(w.newQuery(source, "social.mumble.view.getRepoStatus", "did", a.did)).decode(&status); err != nil || status.Rev != a.lastRev {
				return fmt.Errorf("rev=%q, expected %s; error = %v", status.Rev, a.lastRev, err)
			}
			return nil
		})
	}
	w.sleep(settlingTime)
	w.reportFault("%s is destroyed", w.hosts[index].name)
	for _, m := range w.hosts[index].members {
		w.cutPower(m)
	}
	if w.archive != nil {
		hasOldDisk := w.liar == nil && w.drawChance(50)
		w.count(fmt.Sprint("reboots after a host was destroyed, hasOldDisk=", hasOldDisk))
		if hasOldDisk { // Until the view has recorded the outage, it may have served a later commit than its record has.
			w.sleep(outageRecordingTime)
		}
		for _, m := range storage.members {
			if w.cutPower(m); hasOldDisk {
				w.replaceDisk(m, len(m.oldDisks)-1)
			}
		}
		w.startMachines(storage.members)
	}
	w.expectLastPosts(source, stranded)

	importer := w.addService("importer", "view", 4900, 1)
	importer.open = func(node *daemon.Node, _ replication.Config) (daemon.Service, error) {
		return view.Open(node, view.Config{DirectoryURL: w.plcDirectory.url, Relays: listURLs(w.relays), NamedViews: []string{source.url}, CacheBytes: 2 * cacheBytes})
	}
	w.startMachines(importer.members)
	if w.expectLastPosts(importer, stranded); len(stranded) > 0 {
		w.recoverFromExport(stranded[0], importer, w.hosts[1-index])
	}
}

// writeLastPosts returns the accounts of host that source exports with a new post.
func (w *world) writeLastPosts(host, source *service) (stranded []strandedAccount) {
	for _, a := range w.accounts {
		if a.host != host || w.send(w.newQuery(source, "com.atproto.sync.getRepo", "did", a.did)).decode(nil) != nil {
			continue
		}
		var output struct{ Commit struct{ Rev string } }
		post := w.newPost()
		if _, r := w.commit(a, post); r.decode(&output) == nil {
			stranded = append(stranded, strandedAccount{a, output.Commit.Rev, post.Path})
		}
	}
	return stranded
}

// expectLastPosts waits until s serves each account without a mark. It must never serve an earlier revision.
func (w *world) expectLastPosts(s *service, stranded []strandedAccount) {
	for _, a := range stranded {
		w.waitUntil(s.name+" serves the stranded "+a.name, func() error {
			var status struct{ Rev string }
			r := w.send(w.newQuery(s, "social.mumble.view.getRepoStatus", "did", a.did))
			if err := r.decode(&status); err != nil && r.failure.Error != "RepoNotFound" {
				return err
			}
			if w.count("reads of stranded accounts"); status.Rev != a.lastRev {
				w.reportViolation("F1", "%s serves %s at rev=%q, expected %s", s.name, a.name, status.Rev, a.lastRev)
			}
			if mark := r.responseHeaders.Get("Mumble-Incomplete"); mark != "" {
				return fmt.Errorf("the response has Mumble-Incomplete: %s", mark)
			}
			return nil
		})
	}
}

func (w *world) recoverFromExport(a strandedAccount, source, destination *service) {
	if len(a.passwords[destination]) > 0 {
		return // A return to a former host has rules of its own.
	}
	did, directory := ids.DID(a.did), plc.Client{HTTP: w.client.HTTP(), BaseURL: w.plcDirectory.url}
	config := migration.Config{
		DID: did, Directory: directory, HTTP: w.client.HTTP(), RotationKey: a.rotationKey,
		BackupDirectory: filepath.Join(w.directory, w.newValue("export")), OtherCopyDirectory: filepath.Join(w.directory, w.newValue("copy")),
		Account: client.SignUpInput{Handle: formatHandle(w.newValue(a.name+"x"), destination), Password: w.newValue("password")},
	}
	state, hasExport := migration.NewState(destination.url), false
	w.waitUntil(a.name+" has recovered from an export", func() (err error) {
		w.withTimeout(moveAttemptTimeout, func(ctx context.Context) {
			var history plc.History
			if history, err = directory.FetchHistory(ctx, did); err == nil && !hasExport {
				export := backup.Backup{Directory: config.BackupDirectory, Keys: migration.ListSigningKeys(history), ReportProgress: func(string) {}}
				err = export.DownloadExport(ctx, hostapi.NewClient(config.HTTP, source.url), did)
			}
			if err == nil {
				hasExport = true
				state, err = migration.Run(ctx, config, state)
			}
		})
		return err
	})
	w.waitUntil(source.name+" has the last post of the recovered "+a.name, func() error {
		var listing struct {
			Rev     string
			Records []struct{ Path string }
		}
		err := w.send(w.newQuery(source, "social.mumble.view.listRecords", "did", a.did, "limit", "1000")).decode(&listing)
		for _, record := range listing.Records {
			if record.Path == a.lastPath && listing.Rev > a.lastRev {
				w.count("recoveries from an export")
				return nil
			}
		}
		return fmt.Errorf("rev=%s lacks %s, or is not the new host's; error = %v", listing.Rev, a.lastPath, err)
	})
}
