package seed

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

type persona struct{ name, displayName, description string }

var animals = []string{
	"otter", "heron", "lynx", "puffin", "badger", "gecko", "marten", "ibis", "tapir", "wren", "beaver", "kestrel",
	"newt", "bison", "plover", "stoat", "magpie", "walrus", "finch", "lemur", "osprey", "vole", "egret", "marmot",
}

func selectPersona(index int) persona {
	animal := animals[index%len(animals)]
	result := persona{animal, strings.ToUpper(animal[:1]) + animal[1:], "A demonstration account. Its posts are generated."}
	if round := index / len(animals); round > 0 {
		result.name += fmt.Sprint(round + 1)
		result.displayName += fmt.Sprint(" ", round+1)
	}
	return result
}

var topics = []struct {
	hashtag   string
	sentences []string
}{
	{"nature", []string{"The river is running high and clear", "Counted eleven geese on the far bank", "Fog is sitting in the valley", "Fresh tracks by the old bridge"}},
	{"food", []string{"The sourdough finally rose", "Lentil soup with too much lemon", "Found blackberries behind the station", "Tried a new dumpling recipe"}},
	{"music", []string{"Practiced the same eight bars forty times", "Somebody nearby is learning the cello", "Restrung the guitar", "One song has been on repeat"}},
	{"books", []string{"Reached the last chapter and slowed down", "The library had it after all", "Started three novels and finished none", "Rereading an old atlas"}},
	{"science", []string{"Saw Jupiter's moons through binoculars", "The tide tables were exactly right", "Grew salt crystals on a string", "Measured the rain with a jam jar"}},
	{"code", []string{"Deleted more lines than I added", "The bug was an off-by-one", "Every test passed on the first run", "Drew a Merkle tree on a napkin"}},
}

var (
	occasions = []string{"today", "this morning", "again", "at last", "before breakfast", "tonight"}
	remarks   = []string{"", "Worth it. ", "More soon. ", "Recommended. ", "Still thinking about it. ", "No regrets. "}
	replies   = []string{"Same here!", "Tell me more.", "How long did that take?", "I will try that tomorrow.", "That made my day.", "Where was this?"}
)

func composePost(random *rand.Rand) string {
	topic := topics[random.IntN(len(topics))]
	choose := func(texts []string) string { return texts[random.IntN(len(texts))] }
	return fmt.Sprintf("%s %s. %s#%s", choose(topic.sentences), choose(occasions), choose(remarks), topic.hashtag)
}
