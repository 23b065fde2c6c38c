package sha256lanes

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"

	"github.com/klauspost/cpuid/v2"
)

var isSupported = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

// minPaddingBytes is the marker byte and the length that follow a message.
const minPaddingBytes = 1 + 8

type block = [sha256.BlockSize]byte

// state is a hash value in the order of the SHA extensions: its word i is at index statePositions[i].
type state [8]uint32

var statePositions = [8]int{3, 2, 7, 6, 1, 0, 5, 4}

// constants are those of the hash function. compress_amd64.s gets their offsets from go_asm.h.
type constants struct {
	byteSwap     [16]byte // PSHUFB indexes that reverse each word.
	initialState state
	rounds       [64]uint32
}

var sharedConstants = computeConstants()

// computeConstants derives the constants from the roots of the first primes, as FIPS 180-4 defines them in sections 4.2.2 and 5.3.3.
func computeConstants() *constants {
	c := new(constants)
	getFraction := func(root float64) uint32 { return uint32(uint64(root * (1 << 32))) }
	for index, candidate := 0, int64(2); index < len(c.rounds); candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		if index < len(c.initialState) {
			c.initialState[statePositions[index]] = getFraction(math.Sqrt(float64(candidate)))
		}
		c.rounds[index] = getFraction(math.Cbrt(float64(candidate)))
		index++
	}
	for index := range c.byteSwap {
		c.byteSwap[index] = byte(index) ^ 3
	}
	return c
}

// compressPair applies the compression function to each state and its block. The second pair may equal the first.
//
//go:noescape
func compressPair(firstState, secondState *state, firstBlock, secondBlock *block, c *constants)

// lane is the progress of one message. Its unread blocks are body and then padded[paddedStart:paddedEnd].
type lane struct {
	padded                 [2 * sha256.BlockSize]byte // The message's last, partial block, and its padding.
	state                  state
	body                   []byte
	paddedStart, paddedEnd int
	digest                 *Digest
}

// hashMessages sets digests[i] for each messages[i]. A lane takes the next message as soon as it is idle.
func hashMessages(messages [][]byte, digests []Digest) {
	var lanes [2]lane
	first, second := &lanes[0], &lanes[1]
	for next := 0; ; {
		for index := range lanes {
			if current := &lanes[index]; current.isIdle() && next < len(messages) {
				current.start(messages[next], &digests[next])
				next++
			}
		}
		if first.isIdle() {
			first, second = second, first
		}
		switch {
		case first.isIdle():
			return
		case second.isIdle():
			only := first.takeBlock()
			compressPair(&first.state, &first.state, only, only, sharedConstants)
		default:
			compressPair(&first.state, &second.state, first.takeBlock(), second.takeBlock(), sharedConstants)
			second.finishIfIdle()
		}
		first.finishIfIdle()
	}
}

func (l *lane) isIdle() bool { return l.paddedStart == l.paddedEnd }

func (l *lane) start(message []byte, digest *Digest) {
	restBytes := len(message) % sha256.BlockSize
	l.state, l.body, l.digest = sharedConstants.initialState, message[:len(message)-restBytes], digest
	l.paddedStart, l.paddedEnd = 0, sha256.BlockSize
	if restBytes+minPaddingBytes > sha256.BlockSize {
		l.paddedEnd += sha256.BlockSize
	}
	clear(l.padded[:])
	l.padded[copy(l.padded[:], message[len(l.body):])] = 0x80
	binary.BigEndian.PutUint64(l.padded[l.paddedEnd-8:], 8*uint64(len(message)))
}

func (l *lane) takeBlock() (next *block) {
	if len(l.body) > 0 {
		next, l.body = (*block)(l.body), l.body[sha256.BlockSize:]
		return next
	}
	l.paddedStart += sha256.BlockSize
	return (*block)(l.padded[l.paddedStart-sha256.BlockSize:])
}

func (l *lane) finishIfIdle() {
	if l.isIdle() {
		for word, position := range &statePositions {
			binary.BigEndian.PutUint32(l.digest[4*word:], l.state[position])
		}
	}
}
