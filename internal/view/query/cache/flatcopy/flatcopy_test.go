package flatcopy

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"unsafe"
)

type element struct {
	number int16
	texts  [2]string
}

type sample struct {
	text, part string
	count      int32
	bytes      []byte
	elements   []element
	nested     *struct{ elements []element }
	unused     any
}

var sampleLayout = NewLayout(reflect.TypeFor[sample]())

func newSample(seed uint64) *sample {
	random := rand.New(rand.NewPCG(seed, 0))
	newText := func() string { return strings.Repeat(string(rune('a'+random.IntN(26))), random.IntN(40)) + "." }
	newElements := func() (elements []element) {
		for range random.IntN(4) {
			elements = append(elements, element{int16(random.Int()), [2]string{newText(), newText()[1:]}})
		}
		return elements
	}
	value := &sample{text: newText(), count: random.Int32(), bytes: []byte(newText()), elements: newElements()}
	if value.part = value.text[random.IntN(len(value.text)):]; random.IntN(2) == 0 {
		value.nested = &struct{ elements []element }{newElements()}
	}
	return value
}

func copySample(value *sample) (copied *sample, block []byte) {
	block = make([]byte, sampleLayout.Measure(unsafe.Pointer(value)))
	sampleLayout.Copy(block, unsafe.Pointer(value))
	return (*sample)(unsafe.Pointer(&block[0])), block
}

func TestCopyEqualsItsSourceAfterThatIsCollected(t *testing.T) {
	var copies []*sample
	for seed := range uint64(2000) {
		copied, _ := copySample(newSample(seed))
		copied, _ = copySample(copied)
		copies = append(copies, copied)
	}
	runtime.GC()
	for seed, copied := range copies {
		if expected := newSample(uint64(seed)); !reflect.DeepEqual(copied, expected) || cap(copied.elements) != len(copied.elements) {
			t.Fatalf("seed %d: copy = %+v, expected %+v without spare capacity", seed, copied, expected)
		}
		if unsafe.StringData(copied.part) != unsafe.StringData(copied.text[len(copied.text)-len(copied.part):]) {
			t.Fatalf("seed %d: part is stored apart from text", seed)
		}
	}
}

func TestOverwriteRefusesAValueThatRefersToOtherMemory(t *testing.T) {
	copied, block := copySample(newSample(1))
	changed := *copied
	if changed.count, changed.bytes = -1, nil; !sampleLayout.Overwrite(block, unsafe.Pointer(&changed)) || !reflect.DeepEqual(*copied, changed) {
		t.Errorf("copy = %+v, expected %+v", copied, changed)
	}
	if changed.count, changed.part = -2, "other"; sampleLayout.Overwrite(block, unsafe.Pointer(&changed)) || copied.count != -1 {
		t.Errorf("copy = %+v, expected it to be unchanged", copied)
	}
}
