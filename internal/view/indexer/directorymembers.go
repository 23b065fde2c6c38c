package indexer

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

// The leader stores the directory's members in the resume state. A member with an empty disk learns them there while the one
// at the directory's URL is down.
const (
	directoryMembersKey      = "directoryMembers" // The directory's URL, a space and its netclient.MembersHeader.
	directoryMembersInterval = 500 * time.Millisecond
)

func (x *Indexer) loadDirectoryMembers() (string, error) {
	value, err := repostore.LoadResumeStateValue(x.group.Store(), directoryMembersKey)
	if err != nil {
		return "", err
	}
	if header, isOfDirectory := strings.CutPrefix(string(value), x.config.DirectoryURL+" "); isOfDirectory {
		return header, nil
	}
	return "", nil
}

// storeDirectoryMembers keeps the stored members equal to those that the leader knows.
func (s *session) storeDirectoryMembers(ctx context.Context) error {
	for x := s.indexer; ; {
		stored, err := x.loadDirectoryMembers()
		if known := x.node.Network.GetMembersHeader(x.config.DirectoryURL); err == nil && known != "" && known != stored {
			err = s.storeResumeStateEntries(ctx, repostate.ResumeStateEntry{Key: directoryMembersKey, Value: []byte(x.config.DirectoryURL + " " + known)})
		}
		if err := cmp.Or(err, syncutil.Sleep(ctx, directoryMembersInterval, nil)); err != nil {
			return err
		}
	}
}

// learnDirectoryMembers returns once this member knows the directory's members, or has reached it.
func (x *Indexer) learnDirectoryMembers(ctx context.Context) error {
	network := x.node.Network
	for syncutil.Sleep(ctx, directoryMembersInterval, nil) == nil && x.directoryReplica.Ready() != nil && network.GetMembersHeader(x.config.DirectoryURL) == "" {
		header, err := x.loadDirectoryMembers()
		if err != nil {
			return err
		}
		network.ObserveHeaders(x.config.DirectoryURL, http.Header{netclient.MembersHeader: {header}})
	}
	return nil
}
