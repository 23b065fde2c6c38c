package population

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

const (
	corpusLength   = 1 << 20
	vocabularySize = 20_000
	maxPostLength  = 300
	// createdAtLayout has the precision of a TID, so that a view's order is the order of the keys.
	createdAtLayout = "2006-01-02T15:04:05.000000Z"
)

// GenerateCorpus returns pronounceable words with Zipf frequencies. It needs no escaping in JSON.
func GenerateCorpus(seed uint64) string {
	const consonants, vowels = "bcdfghklmnprstvw", "aeiou"
	random := NewRandom(seed, saltContent)
	words := make([]string, vocabularySize)
	for index := range words {
		var word []byte
		if random.IntN(50) == 0 {
			word = append(word, '#')
		}
		for range 1 + random.IntN(4) {
			word = append(word, consonants[random.IntN(len(consonants))], vowels[random.IntN(len(vowels))])
		}
		words[index] = string(word) + " "
	}
	frequencies := NewZipfSampler(vocabularySize, 1)
	var corpus strings.Builder
	for corpus.Len() < corpusLength+maxPostLength {
		corpus.WriteString(words[frequencies.Pick(random)])
	}
	return corpus.String()
}

func (p *Population) pickText(random *rand.Rand, length int) string {
	start := random.IntN(corpusLength)
	return p.corpus[start : start+length]
}

func (p *Population) drawPostText(random *rand.Rand) string {
	return p.pickText(random, p.definition.Population.PostLength.SampleInt(random, maxPostLength))
}

// PostText returns the text of a post of any kind.
func (p *Population) PostText(id ID, key Key) string {
	return p.drawPostText(p.newRandom(saltContent, id, uint64(key)))
}

// PostRef identifies one version of a post.
type PostRef struct {
	Author ID
	Key    Key
	CID    cid.CID
}

// Subject is what a record refers to: Account for a follow or a block, else Post. A reply also has Root.
type Subject struct {
	Account    ID
	Post, Root PostRef
}

// AppendURI appends the AT URI of a record.
func (p *Population) AppendURI(buffer []byte, id ID, key Key) []byte {
	return key.AppendPath(append(p.AppendDID(append(buffer, "at://"...), id), '/'))
}

// URI returns the AT URI of a record.
func (p *Population) URI(id ID, key Key) string {
	var buffer [96]byte
	return string(p.AppendURI(buffer[:0], id, key))
}

// ParseURI is the inverse of URI.
func (p *Population) ParseURI(uri string) (ID, Key, bool) {
	did, path, _ := strings.Cut(strings.TrimPrefix(uri, "at://"), "/")
	id, known := p.FindDID(did)
	key, valid := ParsePath(path)
	return id, key, known && valid
}

func (p *Population) appendRef(buffer []byte, post PostRef) []byte {
	buffer = p.AppendURI(append(buffer, `{"uri":"`...), post.Author, post.Key)
	return append(post.CID.AppendString(append(buffer, `","cid":"`...)), `"}`...)
}

func appendField(buffer []byte, prefix, text string) []byte {
	return append(append(append(buffer, prefix...), text...), '"')
}

// AppendRecord appends the JSON of a record, which its arguments determine.
func (p *Population) AppendRecord(buffer []byte, id ID, key Key, subject Subject) []byte {
	buffer = appendField(buffer, `{"$type":"`, key.Collection())
	if key == ProfileKey {
		random := p.newRandom(saltContent, id, 0)
		buffer = appendField(buffer, `,"displayName":"`, "Account "+strconv.Itoa(int(id)))
		return append(appendField(buffer, `,"description":"`, p.pickText(random, random.IntN(200))), '}')
	}
	buffer = append(key.Time().AppendFormat(append(buffer, `,"createdAt":"`...), createdAtLayout), '"')
	switch key.Kind() {
	case Like, Repost:
		buffer = p.appendRef(append(buffer, `,"subject":`...), subject.Post)
	case Follow, Block:
		buffer = append(p.AppendDID(append(buffer, `,"subject":"`...), subject.Account), '"')
	case Event:
		buffer = appendField(appendField(buffer, `,"name":"`, p.pickText(p.newRandom(saltContent, id, uint64(key)), 40)), `,"startsAt":"`, key.Time().AddDate(1, 0, 0).Format(createdAtLayout))
	default:
		buffer = p.appendPostFields(buffer, id, key, subject)
	}
	return append(buffer, '}')
}

func (p *Population) appendPostFields(buffer []byte, id ID, key Key, subject Subject) []byte {
	random := p.newRandom(saltContent, id, uint64(key))
	buffer = append(appendField(buffer, `,"text":"`, p.drawPostText(random)), `,"langs":["en"]`...)
	switch {
	case key.Kind() == Reply:
		buffer = p.appendRef(append(buffer, `,"reply":{"root":`...), subject.Root)
		return append(p.appendRef(append(buffer, `,"parent":`...), subject.Post), '}')
	case key.Kind() == Quote:
		return append(p.appendRef(append(buffer, `,"embed":{"$type":"app.bsky.embed.record","record":`...), subject.Post), '}')
	case random.Float64() < p.definition.Population.LinkFraction:
		buffer = append(buffer, `,"embed":{"$type":"app.bsky.embed.external","external":`...)
		buffer = appendField(buffer, `{"uri":"https://example.com/`, strconv.FormatUint(random.Uint64(), 36))
		buffer = appendField(buffer, `,"title":"`, p.pickText(random, 70))
		return append(appendField(buffer, `,"description":"`, p.pickText(random, 200)), `}}`...)
	}
	return buffer
}

// ComputeCID returns the CID of a record that AppendRecord produced.
func ComputeCID(record []byte) cid.CID {
	block, err := dagcbor.FromJSON(record)
	if err != nil {
		panic(fmt.Sprintf("generated record %s is invalid: %v", record, err))
	}
	return cid.SumCBOR(block)
}

// RefPost returns the reference to a record of kind Post.
func (p *Population) RefPost(id ID, key Key) PostRef {
	return PostRef{Author: id, Key: key, CID: ComputeCID(p.AppendRecord(make([]byte, 0, 1024), id, key, Subject{}))}
}

// PickBulkPost draws a bulk-loaded post by the popularity of its author, preferring newer posts. It has no CID.
func (p *Population) PickBulkPost(random *rand.Rand) PostRef {
	author := ID(p.authors.Pick(random))
	age := random.Float64()
	return PostRef{Author: author, Key: p.BulkKey(author, Post, int(age*age*float64(p.accounts[author].BulkCount(Post))))}
}

// PickBulkSubject draws a bulk-loaded post as the subject of a like, repost, quote or reply.
func (p *Population) PickBulkSubject(random *rand.Rand) Subject {
	post := p.PickBulkPost(random)
	slot := &p.cachedRefs[hash(uint64(post.Author), uint64(post.Key))%uint64(len(p.cachedRefs))]
	cached := slot.Load()
	if cached == nil || cached.Author != post.Author || cached.Key != post.Key {
		cached = new(p.RefPost(post.Author, post.Key))
		slot.Store(cached)
	}
	return Subject{Post: *cached, Root: *cached}
}

// BulkRecords yields the key and subject of each bulk-loaded record of an account, oldest first within a kind.
func (p *Population) BulkRecords(id ID) iter.Seq2[Key, Subject] {
	return func(yield func(Key, Subject) bool) {
		if !yield(ProfileKey, Subject{}) {
			return
		}
		follows, random := p.ListFollows(id), p.newRandom(saltSubject, id, 0)
		for kind := range bulkKindCount {
			for index := p.accounts[id].BulkCount(kind) - 1; index >= 0; index-- {
				var subject Subject
				if kind == Follow {
					subject.Account = follows[index]
				} else if kind != Post {
					subject = p.PickBulkSubject(random)
				}
				if !yield(p.BulkKey(id, kind, index), subject) {
					return
				}
			}
		}
	}
}
