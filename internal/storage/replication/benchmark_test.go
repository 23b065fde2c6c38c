package replication_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/storage/store"
)

// syntheticService reads and writes pseudorandom keys, and emits each command as an event.
type syntheticService struct {
	*replication.Group
	readCount, writeCount int
	isSequential          bool
}

func (s *syntheticService) Apply(tx *replication.Transaction, command []byte, _ any) (any, error) {
	random := rand.NewPCG(binary.BigEndian.Uint64(command), 0)
	key := make([]byte, 32)
	for index := range s.readCount + s.writeCount {
		binary.BigEndian.PutUint64(key, random.Uint64()>>1)
		if s.isSequential {
			copy(key, command[:8])
			binary.BigEndian.PutUint64(key[8:], uint64(index))
		}
		var err error
		if index < s.readCount {
			_, _, err = store.Get(tx, key)
		} else {
			err = tx.Set(key, command[:40])
		}
		if err != nil {
			return nil, err
		}
	}
	tx.Emit(0, command)
	return nil, nil
}

func (s *syntheticService) Reload(pebble.Reader) error {
	return nil
}

func measureCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPropose keeps 256 commands in flight. Its CPU time is that of all members together.
func BenchmarkPropose(b *testing.B) {
	for _, shape := range []struct {
		name                                             string
		memberCount, commandBytes, readCount, writeCount int
	}{
		{"log", 1, 5000, 0, 0},
		{"log", 3, 5000, 0, 0},
		{"commit", 1, 200, 2, 6},
		{"bulk", 1, 200, 1, 200},
		{"sequential", 1, 200, 1, 10_000},
	} {
		b.Run(fmt.Sprintf("%s/members=%d", shape.name, shape.memberCount), func(b *testing.B) {
			cluster := replicationtest.Start(b, "test", shape.memberCount, func(node *daemon.Node, config replication.Config) (service *syntheticService, err error) {
				config.CacheBytes, config.RetentionBytes = 512<<20, 128<<20
				service = &syntheticService{readCount: shape.readCount, writeCount: shape.writeCount, isSequential: shape.name == "sequential"}
				service.Group, err = replication.Open(node, config, service)
				return service, err
			})
			leader, _ := cluster.WaitForLeader()
			proposals, result := make(chan *replication.Proposal, 256), make(chan error)
			go func() {
				var failures error
				for proposal := range proposals {
					_, err := proposal.Wait(b.Context())
					failures = errors.Join(failures, err)
				}
				result <- failures
			}()
			startCPU := measureCPU(b)
			b.ReportAllocs()
			b.ResetTimer()
			for number := range uint64(b.N) {
				command := make([]byte, shape.commandBytes)
				binary.BigEndian.PutUint64(command, number)
				proposals <- leader.Service.Propose(command, nil)
			}
			close(proposals)
			requireNoError(b, <-result)
			b.ReportMetric(float64(measureCPU(b)-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}
