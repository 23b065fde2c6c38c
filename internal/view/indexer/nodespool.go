package indexer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
)

// maxLayerMemoryBytes is the size at which the nodes of one layer move to a temporary file.
const maxLayerMemoryBytes = 256 << 10

// nodeSpool turns the post-order in which mst.Builder emits nodes into the pre-order in which mst.Walk requests them.
// Both visit the nodes of one layer from left to right, so a queue for each layer needs no index.
type nodeSpool struct{ layers []*layerQueue }

// layerQueue is written completely, and then read once.
type layerQueue struct {
	buffer bytes.Buffer // The nodes after those in file, each preceded by its length.
	file   *os.File
	reader *bufio.Reader
	next   []byte // The first node that has not been requested, or nil at the end.
	nextID cid.CID
}

// addNode appends a node to the layer at height.
func (s *nodeSpool) addNode(height int, block []byte) (err error) {
	for len(s.layers) <= height {
		s.layers = append(s.layers, new(layerQueue))
	}
	layer := s.layers[height]
	layer.buffer.Write(binary.AppendUvarint(layer.buffer.AvailableBuffer(), uint64(len(block))))
	if layer.buffer.Write(block); layer.buffer.Len() < maxLayerMemoryBytes {
		return nil
	}
	if layer.file == nil {
		if layer.file, err = os.CreateTemp("", "mumble-export-"); err != nil {
			return err
		}
		if err := os.Remove(layer.file.Name()); err != nil { // Then a crash leaves no file.
			return err
		}
	}
	_, err = layer.buffer.WriteTo(layer.file)
	return err
}

// startReading ends the calls of addNode.
func (s *nodeSpool) startReading() error {
	for _, layer := range s.layers {
		var input io.Reader = &layer.buffer
		if layer.file != nil {
			if _, err := layer.file.Seek(0, io.SeekStart); err != nil {
				return err
			}
			input = io.MultiReader(layer.file, input)
		}
		layer.reader = bufio.NewReader(input)
		if err := layer.readNext(); err != nil {
			return err
		}
	}
	return nil
}

// GetBlock implements mst.BlockSource for one mst.Walk.
func (s *nodeSpool) GetBlock(id cid.CID) ([]byte, error) {
	for _, layer := range s.layers {
		if block := layer.next; block != nil && layer.nextID == id {
			return block, layer.readNext()
		}
	}
	return nil, mst.NewMissingBlockError(id)
}

func (q *layerQueue) readNext() error {
	length, err := binary.ReadUvarint(q.reader)
	if q.next = nil; errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	q.next = make([]byte, length)
	_, err = io.ReadFull(q.reader, q.next)
	q.nextID = cid.SumCBOR(q.next)
	return err
}

// Close releases the temporary files.
func (s *nodeSpool) Close() (err error) {
	for _, layer := range s.layers {
		if layer.file != nil {
			err = errors.Join(err, layer.file.Close())
		}
	}
	return err
}
