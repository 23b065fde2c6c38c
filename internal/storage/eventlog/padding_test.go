package eventlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// commitSizes returns the number of bytes of padding that the commits have caused, and that of their payloads.
func commitSizes(t *testing.T, log *Log, roundCount int, sizes ...int) (paddingBytes, payloadBytes int64) {
	for range roundCount {
		for _, sizeBytes := range sizes {
			previousEnd := log.writer.paddedBytes
			requireNoError(t, log.Append(Event{Seq: log.AppendedSeq() + 1, Payload: make([]byte, sizeBytes)}))
			requireNoError(t, log.Commit())
			if payloadBytes += int64(sizeBytes); log.writer.paddedBytes > previousEnd {
				paddingBytes += log.writer.paddedBytes - log.writer.writtenBytes
			}
		}
	}
	return paddingBytes, payloadBytes
}

func TestLogIsPaddedOnlyWhileMostBytesAreInSmallCommits(t *testing.T) {
	const smallBytes, bulkBytes = 8 << 10, 400 << 10
	log := openLog(t, Options{FS: vfs.NewMem(), Dir: "/log"})
	if paddingBytes, payloadBytes := commitSizes(t, log, 20, smallBytes, smallBytes, bulkBytes); paddingBytes > payloadBytes/10 {
		t.Errorf("%d bytes of a purge caused %d bytes of padding, expected at most a tenth", payloadBytes, paddingBytes)
	}
	if paddingBytes, _ := commitSizes(t, log, 300, smallBytes); paddingBytes == 0 {
		t.Error("the small commits after a purge caused no padding")
	}
}
