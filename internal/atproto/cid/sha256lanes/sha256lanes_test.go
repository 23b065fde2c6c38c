package sha256lanes

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var messageCount = flag.Int("messages", 200_000, "generated messages to compare with crypto/sha256")

func expectLibraryDigests(t *testing.T, messages [][]byte) {
	t.Helper()
	batch := AcquireBatch()
	defer batch.Release()
	for _, message := range messages {
		batch.Add(message)
	}
	digests := batch.Sum()
	if len(digests) != len(messages) {
		t.Fatalf("%d digests, expected %d", len(digests), len(messages))
	}
	for index, message := range messages {
		if expected := sha256.Sum256(message); digests[index] != expected {
			t.Fatalf("message %d of %d, with %d bytes: digest %x, expected %x", index, len(messages), len(message), digests[index], expected)
		}
	}
}

func generateBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestEveryLengthInEveryLane(t *testing.T) {
	data := generateBytes(2 * maxLaneMessageBytes)
	for length := range maxLaneMessageBytes + 2 {
		var messages [][]byte
		for offset := range laneCount + 1 {
			messages = append(messages, data[offset:offset+length])
		}
		expectLibraryDigests(t, messages)
	}
}

func TestGeneratedBatches(t *testing.T) {
	data, random := generateBytes(1<<20), rand.New(rand.NewPCG(1, 2))
	for remainingCount := *messageCount; remainingCount > 0; {
		messages, maxLength := make([][]byte, random.IntN(6*laneCount)), 1+random.IntN(16<<random.IntN(9))
		for index := range messages {
			messages[index] = data[random.IntN(len(data)-maxLength):][:random.IntN(maxLength)]
		}
		expectLibraryDigests(t, messages)
		remainingCount -= len(messages)
	}
}

func FuzzSum(f *testing.F) {
	f.Add(generateBytes(10_000))
	f.Fuzz(func(t *testing.T, data []byte) { expectLibraryDigests(t, bytes.Split(data, []byte{0})) })
}

// Compare with GODEBUG=cpu.avx512f=off.
func BenchmarkSum(b *testing.B) {
	for _, size := range []struct{ messageCount, byteCount int }{{4, 32}, {48, 32}, {4, 400}, {320, 400}} {
		b.Run(fmt.Sprintf("%dx%dB", size.messageCount, size.byteCount), func(b *testing.B) {
			message, batch := generateBytes(size.byteCount), AcquireBatch()
			defer batch.Release()
			for b.Loop() {
				for range size.messageCount {
					batch.Add(message)
				}
				batch.Sum()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size.messageCount), "ns/message")
		})
	}
}
