package population

import (
	"math/rand/v2"
	"slices"
)

// maxRejections is the number of consecutive duplicate draws after which follows are taken in account order, which
// bounds the time for an account that follows most of a skewed population.
const maxRejections = 16

// listExactFollows returns the accounts with a stated follower count that id follows. Their followers are the
// accounts that come after them, wrapping around.
func (p *Population) listExactFollows(id ID) []ID {
	var follows []ID
	for _, subject := range p.exactlyFollowed {
		distance := (int(id) - int(subject) + p.definedCount) % p.definedCount
		if distance > 0 && distance <= p.Class(subject).Followers {
			follows = append(follows, subject)
		}
	}
	return follows
}

// CanFollow reports whether a randomly drawn follow of subject by id is allowed.
func (p *Population) CanFollow(id, subject ID) bool {
	return subject != id && int(subject) < p.referencedCount && p.Class(subject).Followers == 0
}

// ListFollows returns the distinct accounts that id follows in its bulk-loaded records, by record index.
func (p *Population) ListFollows(id ID) []ID {
	count := p.accounts[id].BulkCount(Follow)
	follows := slices.Grow(p.listExactFollows(id), count)
	chosen := make(map[ID]bool, count)
	random := p.newRandom(saltFollows, id, 0)
	sequential := ID(random.IntN(p.referencedCount))
	for rejections := 0; len(follows) < count; {
		var subject ID
		if rejections < maxRejections {
			subject = p.PickPopular(random)
		} else {
			sequential = (sequential + 1) % ID(p.referencedCount)
			subject = sequential
		}
		if chosen[subject] || !p.CanFollow(id, subject) {
			rejections++
			continue
		}
		chosen[subject], rejections = true, 0
		follows = append(follows, subject)
	}
	return follows
}

// PickBlockSubject draws an account that id may block without hiding either from the other's timeline.
func (p *Population) PickBlockSubject(id ID, random *rand.Rand) (ID, bool) {
	subject := ID(random.IntN(len(p.accounts)))
	related := subject == id || slices.Contains(p.ListFollows(id), subject) || slices.Contains(p.ListFollows(subject), id)
	return subject, !related
}
