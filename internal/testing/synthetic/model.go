package synthetic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

// latestRev is above every revision.
const latestRev = ids.TID(math.MaxInt64)

// model implements reading.Source and verify.ContentModel with the dataset and the commits of this generator's hosts.
// A population.ID is the index of a dataset.Account.
type model struct{ *generator }

func (m model) DID(id population.ID) string { return string(m.data.GetDID(dataset.Account(id))) }

func (m model) FindDID(did string) (population.ID, bool) {
	account, isFound := m.data.FindDID(ids.DID(did))
	return population.ID(account), isFound
}

func (m model) URI(id population.ID, key population.Key) string {
	return m.data.FormatURI(dataset.Account(id), key)
}

func (m model) ParseURI(uri string) (population.ID, population.Key, bool) {
	did, path, _ := strings.Cut(strings.TrimPrefix(uri, "at://"), "/")
	id, isFound := m.FindDID(did)
	key, isValid := population.ParsePath(path)
	return id, key, isFound && isValid
}

func (m model) PostText(id population.ID, key population.Key) string {
	return m.data.DrawText(dataset.Account(id), key)
}

func (m model) IsVolatile(id population.ID) bool { return m.isMigrating(dataset.Account(id)) }

func (m model) IsComplete(id population.ID) bool { return m.getHost(dataset.Account(id)) != nil }

func (m model) IsRecorded(id population.ID) bool { return m.recorded[dataset.Account(id)] }

func (m model) GetLoadedRev(population.ID) ids.TID { return dataset.InitialRev }

func (m model) GetHead(id population.ID) ids.TID {
	if host := m.getHost(dataset.Account(id)); host != nil {
		return host.GetRepository(dataset.Account(id)).Head.Commit.Rev
	}
	return 0
}

func (m model) PickPopular(random *rand.Rand) population.ID {
	return population.ID(m.pickSubject(random))
}

func (m model) PickPost(random *rand.Rand) population.PostRef {
	author := m.pickSubject(random)
	return population.PostRef{Author: population.ID(author), Key: m.pickPost(random, author)}
}

// listChanges returns the writes up to rev after the first commit, or nothing for another generator's account.
func (m model) listChanges(id population.ID, rev ids.TID) []repo.Write {
	if host := m.getHost(dataset.Account(id)); host != nil && rev > dataset.InitialRev {
		return host.ListChanges(dataset.Account(id), rev)
	}
	return nil
}

func (m model) GetPresence(id population.ID, key population.Key, rev ids.TID) population.Presence {
	account, presence := dataset.Account(id), population.Absent
	if key.IsBulk() && slices.Contains(m.data.ListInitialKeys(account, key.Kind()), key) {
		presence = population.Present
	}
	if rev == 0 || !m.IsComplete(id) {
		// The oldest post is the only initial record that the traffic deletes.
		if !key.IsBulk() || key == m.data.ListPosts(account)[0] {
			return population.Uncertain
		}
		return presence
	}
	path := key.String()
	for _, change := range m.listChanges(id, rev) {
		if change.Path == path && change.Action == repo.ActionCreate {
			presence = population.Present
		} else if change.Path == path {
			presence = population.Absent
		}
	}
	return presence
}

func (m model) ListPresent(id population.ID, kind population.Kind, rev ids.TID, after, before time.Time) []population.Key {
	keys := m.data.ListInitialKeys(dataset.Account(id), kind)
	if kind == population.Post && (rev == 0 || !m.IsComplete(id)) {
		keys = keys[1:]
	}
	for _, change := range m.listChanges(id, rev) {
		if key, _ := population.ParsePath(change.Path); key.Kind() == kind && change.Action == repo.ActionCreate {
			keys = append(keys, key)
		} else if index := slices.Index(keys, key); change.Action == repo.ActionDelete && index >= 0 {
			keys = slices.Delete(keys, index, index+1)
		}
	}
	return slices.DeleteFunc(keys, func(key population.Key) bool { return !key.Time().After(after) || !key.Time().Before(before) })
}

func (m model) CountPosts(id population.ID, rev ids.TID) (lowest, highest int) {
	count := len(m.ListPresent(id, population.Post, rev, time.Time{}, latestRev.Time()))
	return count, count
}

func (m model) ListFollows(id population.ID) (follows []population.ID) {
	for _, subject := range m.data.ListFollows(dataset.Account(id)) {
		follows = append(follows, population.ID(subject))
	}
	return follows
}

func (m model) GetFollows(id population.ID, rev ids.TID) map[population.ID]population.Presence {
	follows, presence := map[population.ID]population.Presence{}, population.Present
	if rev == 0 {
		rev, presence = latestRev, population.Uncertain
	}
	for _, change := range m.listChanges(id, rev) {
		if strings.HasPrefix(change.Path, population.Follow.Collection()) { // The traffic deletes no follow.
			subject, _ := m.FindDID(dagcbor.Value(change.Record).Get("subject").Text())
			follows[subject] = presence
		}
	}
	for _, subject := range m.ListFollows(id) {
		follows[subject] = population.Present
	}
	return follows
}

// CheckContent compares the CID of a post, and the display name and the avatar of a profile, with the dataset.
func (m model) CheckContent(id population.ID, key population.Key, object map[string]any) error {
	account := dataset.Account(id)
	if key != population.ProfileKey {
		if expected := cid.SumCBOR(m.data.BuildPost(account, key).Record).String(); object["cid"] != expected {
			return fmt.Errorf("%s has the CID %v, expected %s", m.URI(id, key), object["cid"], expected)
		}
		return nil
	}
	if expected := dataset.FormatDisplayName(account); object["displayName"] != expected {
		return fmt.Errorf("%s has the displayName %v, expected %q", m.DID(id), object["displayName"], expected)
	}
	avatarURL, _ := object["avatar"].(string)
	if expected := m.data.GetAvatar(account); expected.Defined() != (avatarURL != "") || expected.Defined() && !strings.Contains(avatarURL, expected.String()) {
		return fmt.Errorf("%s has the avatar %q, expected the blob %q", m.DID(id), avatarURL, expected)
	}
	return nil
}
