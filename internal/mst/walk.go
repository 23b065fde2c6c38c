package mst

import (
	"fmt"

	"mumble.social/mumble/internal/cid"
)

// Visitor receives the parts of a tree. Either function may be nil. An error stops the walk and is returned as is.
type Visitor struct {
	// Node receives each node before its subtrees and entries.
	Node func(id cid.CID, block []byte) error
	// Entry receives each key and value, in ascending key order.
	Entry func(key string, value cid.CID) error
}

// Walk checks and visits a whole tree in the pre-order of a streamable export. It holds one node per layer.
func Walk(source BlockSource, root cid.CID, visitor Visitor) error {
	cursor := newCursor(source, root)
	for {
		item := cursor.peek()
		var err error
		switch {
		case item == nil:
			return nil
		case item.key != nil:
			if visitor.Entry != nil {
				err = visitor.Entry(string(item.key), item.id)
			}
			cursor.skip()
		default:
			id := item.id
			var block []byte
			if block, err = cursor.expand(); err == nil && visitor.Node != nil {
				err = visitor.Node(id, block)
			}
		}
		if err != nil {
			return err
		}
	}
}

// Diff calls visit, in ascending key order, for each key whose value differs between two trees. The value is undefined
// in the tree that lacks the key. Subtrees that both trees contain are not read, except along the borders of changes.
func Diff(source BlockSource, oldRoot, newRoot cid.CID, visit func(key string, oldValue, newValue cid.CID) error) error {
	oldCursor, newCursor := newCursor(source, oldRoot), newCursor(source, newRoot)
	for {
		oldItem, newItem := oldCursor.peek(), newCursor.peek()
		var err error
		switch {
		case oldItem == nil && newItem == nil:
			return nil
		case oldItem != nil && newItem != nil && oldItem.id == newItem.id && string(oldItem.key) == string(newItem.key):
			oldCursor.skip()
			newCursor.skip()
		case oldItem.getRank() > newItem.getRank():
			_, err = oldCursor.expand()
		case newItem.getRank() > 0:
			_, err = newCursor.expand()
		case newItem == nil || oldItem != nil && string(oldItem.key) < string(newItem.key):
			err = visit(string(oldItem.key), oldItem.id, cid.CID{})
			oldCursor.skip()
		case oldItem == nil || string(newItem.key) < string(oldItem.key):
			err = visit(string(newItem.key), cid.CID{}, newItem.id)
			newCursor.skip()
		default:
			err = visit(string(newItem.key), oldItem.id, newItem.id)
			oldCursor.skip()
			newCursor.skip()
		}
		if err != nil {
			return err
		}
	}
}

// maxHeight is the greatest result of KeyHeight.
const maxHeight = 32

// cursorItem is an entry (key is set, id is its value) or an unread subtree (key is nil).
type cursorItem struct {
	key []byte
	id  cid.CID
	at  position
}

// getRank returns 0 for nil or an entry, and a positive number that grows with height for a subtree.
func (i *cursorItem) getRank() int {
	switch {
	case i == nil || i.key != nil:
		return 0
	case i.at.height == rootHeight:
		return maxHeight + 1
	default:
		return i.at.height + 1
	}
}

// cursor yields a tree's entries and subtrees in key order.
type cursor struct {
	source  BlockSource
	pending []cursorItem // A stack: the next item is last.
	// storage[rank-1] holds the open node of that rank. Its items are consumed before the next node of the rank is read.
	storage [maxHeight + 1]arena
}

func newCursor(source BlockSource, root cid.CID) *cursor {
	return &cursor{source: source, pending: []cursorItem{{id: root, at: rootPosition}}}
}

func (c *cursor) peek() *cursorItem {
	if len(c.pending) == 0 {
		return nil
	}
	return &c.pending[len(c.pending)-1]
}

func (c *cursor) skip() { c.pending = c.pending[:len(c.pending)-1] }

// expand replaces the next item, a subtree, by the contents of its top node, and returns that node's block.
func (c *cursor) expand() ([]byte, error) {
	item := *c.peek()
	c.skip()
	storage := &c.storage[item.getRank()-1]
	storage.reset()
	n, err := loadNode(c.source, item.id, item.at, storage)
	if err != nil {
		return nil, err
	}
	if err := checkHeights(n); err != nil {
		return nil, fmt.Errorf("node %s: %w", item.id, err)
	}
	for index := len(n.entries); index >= 0; index-- {
		if child := n.getChild(index); !child.isAbsent() {
			c.pending = append(c.pending, cursorItem{id: child.id, at: n.getChildPosition(index, item.at)})
		}
		if index > 0 {
			c.pending = append(c.pending, cursorItem{key: n.entries[index-1].key, id: n.entries[index-1].value})
		}
	}
	return n.block, nil
}
