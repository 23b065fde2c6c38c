package sha256lanes

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"

	"golang.org/x/sys/cpu"
)

// isSupported is false with GODEBUG=cpu.avx512f=off.
var isSupported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

type block = [sha256.BlockSize]byte

// laneMask has bit i for lane i.
type laneMask = uint16

// constants is what compress reads beside its input. compress_amd64.s gets the offsets from go_asm.h.
type constants struct {
	byteSwap        [64]byte // VPSHUFB indexes that reverse each word.
	zipLow, zipHigh [laneCount]uint32
	initialState    [8]uint32
	rounds          [64]uint32
}

var sharedConstants = computeConstants()

// computeConstants derives the constants of FIPS 180-4 from the roots of the first primes, as its sections 4.2.2 and 5.3.3 define them.
func computeConstants() *constants {
	c := new(constants)
	getFraction := func(root float64) uint32 { return uint32(uint64(root * (1 << 32))) }
	for index, candidate := 0, int64(2); index < len(c.rounds); candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		if index < len(c.initialState) {
			c.initialState[index] = getFraction(math.Sqrt(float64(candidate)))
		}
		c.rounds[index] = getFraction(math.Cbrt(float64(candidate)))
		index++
	}
	for index := range c.byteSwap {
		c.byteSwap[index] = byte(index%16) ^ 3
	}
	for index := range uint32(laneCount) {
		c.zipLow[index] = index/2 + laneCount*(index%2)
		c.zipHigh[index] = laneCount/2 + index/2 + laneCount*(1-index%2)
	}
	return c
}

// compress applies the compression function to state[·][i] and blocks[i], for each lane i. The lanes in
// startingLanes begin from the initial state instead. No block may be nil.
//
//go:noescape
func compress(state *[8][laneCount]uint32, blocks *[laneCount]*block, startingLanes laneMask, c *constants)

// laneSet is the scratch memory of hashShortMessages.
type laneSet struct {
	state  [8][laneCount]uint32
	tails  [laneCount][2 * sha256.BlockSize]byte // The last, partial block of each message, with its padding.
	blocks [laneCount]*block
	lanes  [laneCount]lane
}

// lane is the progress of one message. Its unread blocks are body and then tail, and it is finished when tail is empty.
type lane struct {
	body, tail   []byte
	messageIndex int
}

// hashShortMessages sets digests[i] for each short messages[i]. A lane takes the next message as soon as it is idle.
func (s *laneSet) hashShortMessages(messages [][]byte, digests []Digest) {
	for index := range s.blocks {
		s.blocks[index] = (*block)(s.tails[index][:]) // An idle lane hashes a stale block, which affects no other lane.
	}
	var busyLanes laneMask
	for next := 0; ; {
		var startingLanes laneMask
		for ; next < len(messages) && busyLanes != math.MaxUint16; next++ {
			if isShort(messages[next]) {
				index := bits.TrailingZeros16(^busyLanes)
				s.startMessage(index, messages[next], next)
				busyLanes, startingLanes = busyLanes|1<<index, startingLanes|1<<index
			}
		}
		if busyLanes == 0 {
			s.lanes = [laneCount]lane{} // Releases the messages.
			return
		}
		endingLanes := s.selectBlocks(busyLanes)
		compress(&s.state, &s.blocks, startingLanes, sharedConstants)
		for busyLanes &^= endingLanes; endingLanes != 0; endingLanes &= endingLanes - 1 {
			index := bits.TrailingZeros16(endingLanes)
			s.readDigest(index, &digests[s.lanes[index].messageIndex])
		}
	}
}

func (s *laneSet) startMessage(index int, message []byte, messageIndex int) {
	bodyBytes := len(message) - len(message)%sha256.BlockSize
	clear(s.tails[index][:])
	tail := s.tails[index][:countBlocks(len(message))*sha256.BlockSize-bodyBytes]
	tail[copy(tail, message[bodyBytes:])] = 0x80
	binary.BigEndian.PutUint64(tail[len(tail)-8:], 8*uint64(len(message)))
	current := &s.lanes[index]
	current.body, current.tail, current.messageIndex = message[:bodyBytes], tail, messageIndex
}

// selectBlocks points each busy lane to its next block, and returns the lanes for which that is the last.
func (s *laneSet) selectBlocks(busyLanes laneMask) (endingLanes laneMask) {
	for ; busyLanes != 0; busyLanes &= busyLanes - 1 {
		index := bits.TrailingZeros16(busyLanes)
		current := &s.lanes[index]
		if len(current.body) > 0 {
			s.blocks[index], current.body = (*block)(current.body), current.body[sha256.BlockSize:]
			continue
		}
		s.blocks[index], current.tail = (*block)(current.tail), current.tail[sha256.BlockSize:]
		if len(current.tail) == 0 {
			endingLanes |= 1 << index
		}
	}
	return endingLanes
}

func (s *laneSet) readDigest(index int, digest *Digest) {
	for word := range s.state {
		binary.BigEndian.PutUint32(digest[4*word:], s.state[word][index])
	}
}
