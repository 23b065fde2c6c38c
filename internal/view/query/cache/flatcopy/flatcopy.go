// Package flatcopy copies a struct, with the strings, slices and structs that it refers to, into one
// block of a []byte. The copy is an ordinary Go value that the garbage collector does not scan. That is
// safe because it points only into its own block, so any reference to a part keeps the whole alive.
//
// A copy must not be modified, except by Overwrite and within fields that hold no pointer. A Layout is
// safe for concurrent use.
package flatcopy

import (
	"reflect"
	"runtime"
	"unsafe"
)

// Alignment is that of a block.
const Alignment = 8

// Layout describes where the values of one type have pointers.
type Layout struct {
	size       int
	references []reference
}

// reference is a field that starts with a pointer.
type reference struct {
	offset  uintptr
	kind    reflect.Kind
	element *Layout // Nil unless the field is a slice or a pointer.
}

// NewLayout returns the layout of a type that is not recursive. Its maps, channels, functions and interfaces must stay nil.
func NewLayout(valueType reflect.Type) *Layout {
	layout := &Layout{size: int(valueType.Size())}
	layout.addReferences(valueType, 0)
	return layout
}

func (l *Layout) addReferences(valueType reflect.Type, offset uintptr) {
	switch kind := valueType.Kind(); kind {
	case reflect.Struct:
		for index := range valueType.NumField() {
			l.addReferences(valueType.Field(index).Type, offset+valueType.Field(index).Offset)
		}
	case reflect.Array:
		for index := range uintptr(valueType.Len()) {
			l.addReferences(valueType.Elem(), offset+index*valueType.Elem().Size())
		}
	case reflect.Slice, reflect.Pointer:
		l.references = append(l.references, reference{offset, kind, NewLayout(valueType.Elem())})
	case reflect.String, reflect.Map, reflect.Chan, reflect.Func, reflect.Interface, reflect.UnsafePointer:
		l.references = append(l.references, reference{offset: offset, kind: kind})
	}
}

// Measure returns the size of the block that Copy needs for value.
func (l *Layout) Measure(value unsafe.Pointer) int {
	var c copier
	c.copyValues(l, value, 1)
	return c.length
}

// Copy writes value at the start of block, and what it refers to after that. A string that is a part
// of the value's first string stays a part of it.
func (l *Layout) Copy(block []byte, value unsafe.Pointer) {
	(&copier{block: block}).copyValues(l, value, 1)
	runtime.KeepAlive(value)
}

// Overwrite replaces the copy in block with value, unless value refers to other memory. It returns false then.
func (l *Layout) Overwrite(block []byte, value unsafe.Pointer) bool {
	start := uintptr(unsafe.Pointer(&block[0]))
	for _, field := range l.references {
		if target := *(*uintptr)(unsafe.Add(value, field.offset)); target != 0 && target-start >= uintptr(len(block)) {
			return false
		}
	}
	copy(block, unsafe.Slice((*byte)(value), l.size))
	return true
}

// copier only measures if block is nil.
type copier struct {
	block  []byte
	length int
	// firstString was copied to firstOffset.
	firstString string
	firstOffset int
}

func (c *copier) appendBytes(source unsafe.Pointer, byteCount int) (offset int) {
	offset, c.length = c.length, c.length+byteCount
	if c.block != nil {
		copy(c.block[offset:c.length], unsafe.Slice((*byte)(source), byteCount))
	}
	return offset
}

func (c *copier) copyValues(layout *Layout, source unsafe.Pointer, count int) (offset int) {
	c.length = (c.length + Alignment - 1) &^ (Alignment - 1)
	offset = c.appendBytes(source, count*layout.size)
	for index := 0; index < count && len(layout.references) > 0; index++ {
		for _, field := range layout.references {
			fieldOffset := index*layout.size + int(field.offset)
			c.copyTarget(field, unsafe.Add(source, fieldOffset), offset+fieldOffset)
		}
	}
	return offset
}

// copyTarget copies what the field at source refers to, and updates the field's copy at offset.
func (c *copier) copyTarget(field reference, source unsafe.Pointer, offset int) {
	target, count := *(*unsafe.Pointer)(source), 1
	if field.kind == reflect.String || field.kind == reflect.Slice {
		count = len(*(*string)(source))
	}
	targetOffset := -1
	switch {
	case target == nil || count == 0:
	case field.kind == reflect.String:
		targetOffset = c.copyString(*(*string)(source))
	case field.element != nil:
		targetOffset = c.copyValues(field.element, target, count)
	default:
		panic("flatcopy: a field of kind " + field.kind.String() + " is not nil")
	}
	if c.block == nil {
		return
	}
	address := (*uintptr)(unsafe.Pointer(&c.block[offset]))
	if *address = 0; targetOffset >= 0 {
		*address = uintptr(unsafe.Pointer(&c.block[targetOffset]))
	}
	if field.kind == reflect.Slice { // Without spare capacity, append cannot write to the block.
		(*[3]int)(unsafe.Pointer(address))[2] = count
	}
}

func (c *copier) copyString(text string) (offset int) {
	distance := uintptr(unsafe.Pointer(unsafe.StringData(text))) - uintptr(unsafe.Pointer(unsafe.StringData(c.firstString)))
	if length := uintptr(len(c.firstString)); distance < length && distance+uintptr(len(text)) <= length {
		return c.firstOffset + int(distance)
	}
	if offset = c.appendBytes(unsafe.Pointer(unsafe.StringData(text)), len(text)); c.firstString == "" {
		c.firstString, c.firstOffset = text, offset
	}
	return offset
}
