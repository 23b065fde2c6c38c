package replication

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// entryService is the type of a log entry that holds the next serviceState, as JSON.
const entryService raftpb.EntryType = 17

// serviceState is the replicated counterpart of the service's record in the archive.
type serviceState struct {
	// ID is set from the start of the registration, and binds the service to an archive.
	ID           string `json:"id,omitempty"`
	IsRegistered bool   `json:"registered,omitempty"` // The archive has the record.
	IsNew        bool   `json:"new,omitempty"`        // It was created with an archive, and is not registered yet.
	Incarnation  uint64 `json:"incarnation,omitempty"`
	// The incarnation began at the entry StartIndex. That entry, or Check, has raised the sequence numbers to FirstSeq.
	StartIndex  uint64      `json:"startIndex,omitempty"`
	FirstSeq    int64       `json:"firstSeq,omitempty"`
	Restoration Restoration `json:"restoration,omitzero"`
	Check       startCheck  `json:"check,omitzero"`
	// PointInTimeIncarnation is that of the archive's record when the incarnation began.
	PointInTimeIncarnation uint64 `json:"pointInTimeIncarnation,omitempty"`
}

func (s serviceState) encode() []byte {
	encoded, _ := json.Marshal(s) // Strings and integers always encode.
	return encoded
}

func decodeService(encoded []byte) (service serviceState, err error) {
	err = json.Unmarshal(encoded, &service)
	return service, err
}

// Restoration describes the restore that began the present incarnation.
type Restoration struct {
	// IsFromArchive means that the state has every command of ProposeArchived up to the point of the restore, and that
	// sequence numbers continue above all that were issued. It is false after a restore from a backup file alone.
	IsFromArchive bool `json:"fromArchive,omitempty"`
	// IsPointInTime means that the operator chose a point before the archive's end.
	IsPointInTime bool `json:"pointInTime,omitempty"`
}

// Incarnation returns a number that each restore of the service raises. It is zero until the service has been
// registered in an archive or restored.
func (g *Group) Incarnation() uint64 { return g.archiver.service.Load().Incarnation }

// GetRestoration is meaningful while Continuity is StateRestored.
func (g *Group) GetRestoration() Restoration { return g.archiver.service.Load().Restoration }

// GetPointInTimeIncarnation returns the last incarnation that a restore to a point in time began, or 0. Later restores
// keep it, so a role can finish what such a restore requires even if that incarnation never ran.
func (g *Group) GetPointInTimeIncarnation() uint64 {
	return g.archiver.service.Load().PointInTimeIncarnation
}

// IsRestoredFromArchive returns GetRestoration().IsFromArchive.
func (g *Group) IsRestoredFromArchive() bool { return g.GetRestoration().IsFromArchive }

// Supersede stops this member, and keeps its data directory from starting again, because reason shows that another
// process has taken the service over.
func (g *Group) Supersede(reason error) {
	reason = fmt.Errorf("%w; %s must not serve again, so move it away", reason, g.node.DataDir)
	g.stop(errors.Join(reason, durable.WriteFile(g.fs, g.fs.PathJoin(g.directory, divergenceFileName), []byte(reason.Error()))))
}

func (g *Group) noteSuperseded(err error) error {
	if errors.Is(err, logarchive.ErrSuperseded) {
		g.Supersede(err)
	}
	return err
}

// publishService requires mutex.
func (g *Group) publishService(service serviceState, index uint64) {
	if index >= g.archiver.serviceIndex && service != *g.archiver.service.Load() {
		g.archiver.service.Store(new(service))
	}
}

// register returns nil once the archive has the service's record and its first snapshot. It runs on the leader.
func (g *Group) register(ctx context.Context, uploader *logarchive.Uploader) error {
	service := *g.archiver.service.Load()
	if service.IsRegistered && !g.node.IsNewService {
		return nil
	}
	if service.IsNew && g.config.CheckIsNew != nil {
		if err := g.config.CheckIsNew(ctx); err != nil {
			if ctx.Err() == nil {
				g.stop(err)
			}
			return err
		}
	}
	if service.ID == "" {
		if err := g.waitUntilRegistrable(ctx); err != nil {
			return err
		}
		service.ID, service.Incarnation = rand.Text(), max(service.Incarnation, 1)
		if err := g.proposeService(ctx, service); err != nil {
			return err
		}
	}
	if err := uploader.Register(ctx, g.getOrigin(), g.node.IsNewService && !service.IsNew); err != nil || service.IsRegistered {
		return err
	}
	g.logger.Info("registered the service in the archive", "serviceId", service.ID)
	service.IsRegistered, service.IsNew = true, false
	if err := g.proposeService(ctx, service); err != nil {
		return err
	}
	g.archiver.progress.NoteAvailable()
	return nil
}

func (g *Group) proposeService(ctx context.Context, service serviceState) error {
	_, err := g.enqueueProposal(&Proposal{entryType: entryService, command: service.encode()}).Wait(ctx)
	return err
}

// waitUntilRegistrable returns once an existing service can bind itself to the archive. It logs what it waits for, since changes
// are refused meanwhile. That is no failure of the archive, which would refuse the first changes after the wait too.
func (g *Group) waitUntilRegistrable(ctx context.Context) error {
	const checksPerPoll = 50
	warnings := rate.Sometimes{Interval: time.Minute}
	for checkCount := 0; ctx.Err() == nil; syncutil.Sleep(ctx, g.config.Archive.PollInterval/checksPerPoll, nil) {
		obstacle := g.checkRegistrable()
		if checkCount++; obstacle != nil && checkCount > archiveWaitPolls*checksPerPoll {
			warnings.Do(func() {
				g.logger.Error("the service cannot register in the archive yet, so changes are refused", "reason", obstacle)
			})
		}
		if obstacle != nil && checkCount > 1 {
			continue
		}
		if checkCount > 1 { // A change that has timed out has made the others fail at once.
			g.archiver.progress.SetFailure(nil)
		}
		switch _, err := g.archiver.log.ReadManifest(ctx); {
		case err == nil:
			return fmt.Errorf("%w: the service has registered there from another disk", logarchive.ErrBehind)
		case !errors.Is(err, archive.ErrNotFound):
			return err
		case obstacle == nil:
			return g.node.Archive.CheckStore(ctx)
		}
	}
	return ctx.Err()
}

// checkRegistrable returns what keeps an existing service from registering, or nil.
func (g *Group) checkRegistrable() error {
	g.mutex.Lock()
	isUpgraded := g.applied.MigrationCount == int64(len(g.config.Migrations))
	var missingURLs []string
	for _, member := range g.membership.Members {
		id := deriveMemberID(member.URL)
		if member.IsLearner && !g.isResponsive(id) { // It cannot lead, and checkNewMember precedes its promotion.
			continue
		}
		if member.URL != g.config.MemberURL && !g.peers.announcements[id].HasArchive {
			missingURLs = append(missingURLs, member.URL)
		}
	}
	g.mutex.Unlock()
	switch {
	case len(missingURLs) > 0:
		return fmt.Errorf("the members %v are down or have no --archive; start them with it, or remove them from the group", missingURLs)
	case !isUpgraded:
		return errors.New("its upgrade to this release's format has not finished")
	case g.isRecovering():
		return errors.New("it has not finished its recovery, which needs the directory and every --relay")
	}
	return nil
}

// getOrigin returns "" if the role has no origin, or cannot tell it yet.
func (g *Group) getOrigin() (origin string) {
	if g.config.GetBackupOrigin != nil {
		origin, _ = g.config.GetBackupOrigin()
	}
	return origin
}
