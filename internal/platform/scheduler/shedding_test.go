package scheduler

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pooledClient sends reads that each take a Slice through a bounded connection pool. Its results are valid after reads.Wait.
type pooledClient struct {
	scheduler   *Scheduler
	connections chan struct{}
	reads       sync.WaitGroup

	mutex                     sync.Mutex
	answerCount, refusalCount int
	maxLatency                time.Duration
}

func newPooledClient(scheduler *Scheduler, connectionCount int) *pooledClient {
	return &pooledClient{scheduler: scheduler, connections: make(chan struct{}, connectionCount)}
}

func (c *pooledClient) startRead(t *testing.T, tenant string) {
	arrival := time.Now()
	c.reads.Go(func() {
		c.connections <- struct{}{}
		ticket, err := c.scheduler.Admit(t.Context(), Key{Class: Read, Tenant: tenant})
		if err == nil {
			time.Sleep(Slice)
			ticket.Release()
		}
		<-c.connections
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.maxLatency = max(c.maxLatency, time.Since(arrival)); err == nil {
			c.answerCount++
		} else {
			c.refusalCount++
		}
	})
}

// offerTwiceTheCapacity rotates over tenantCount tenants, and returns when all reads have ended.
func (c *pooledClient) offerTwiceTheCapacity(t *testing.T, duration time.Duration, tenantCount int) {
	for index := range int(2 * duration / Slice) {
		c.startRead(t, strconv.Itoa(index%tenantCount))
		time.Sleep(Slice / 2)
	}
	c.reads.Wait()
}

func TestExcessBehindAConnectionPoolIsRefused(t *testing.T) {
	for _, tenantCount := range []int{1, 100, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			const duration, maxLatency = 6 * time.Second, RequestTimeout * 5 / 4
			client := newPooledClient(New(1), 256)
			client.offerTwiceTheCapacity(t, duration, tenantCount)
			if expected := int(duration / Slice); client.maxLatency > maxLatency || client.answerCount < expected {
				t.Errorf("with %d tenants, %d reads were answered and one took %v; expected %d and at most %v",
					tenantCount, client.answerCount, client.maxLatency, expected, maxLatency)
			}
		})
	}
}

func TestSheddingSparesOtherTenantsAndEndsWithTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(1)
		greedy, other := newPooledClient(scheduler, 256), newPooledClient(scheduler, 500)
		sendBurst := func(readCount int) {
			for range readCount {
				other.startRead(t, "other")
			}
		}
		time.AfterFunc(2*sheddingDelay, func() { sendBurst(40) })
		greedy.offerTwiceTheCapacity(t, 3*sheddingDelay, 1)
		time.Sleep(RequestTimeout)
		sendBurst(500)
		if other.reads.Wait(); greedy.refusalCount == 0 || other.refusalCount > 0 {
			t.Errorf("%d reads of the greedy tenant were refused and %d of the other, expected some and none", greedy.refusalCount, other.refusalCount)
		}
	})
}

func TestClientsThatRetryAtOnceGetFewRefusalsPerAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, duration = 512, 3 * sheddingDelay
		scheduler, start := New(1), time.Now()
		var answerCount, refusalCount atomic.Int64
		var clients sync.WaitGroup
		for range connectionCount {
			clients.Go(func() {
				for time.Since(start) < duration {
					ticket, err := scheduler.Admit(t.Context(), Key{Class: Read})
					if err != nil {
						refusalCount.Add(1)
						continue
					}
					time.Sleep(Slice)
					ticket.Release()
					answerCount.Add(1)
				}
			})
		}
		clients.Wait()
		if refusalCount.Load() > 2*answerCount.Load() {
			t.Errorf("%d refusals for %d answers, expected at most twice as many", refusalCount.Load(), answerCount.Load())
		}
	})
}

// A refusal without a wait lets a client that retries at once take the processor.
func TestNoRequestIsRefusedOnArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 5000
		client := newPooledClient(New(1), readCount)
		for range readCount {
			client.startRead(t, "client")
		}
		time.Sleep(RequestTimeout / 2)
		client.mutex.Lock()
		if client.refusalCount > 0 {
			t.Errorf("%d of %d reads were refused before their timeout", client.refusalCount, readCount)
		}
		client.mutex.Unlock()
		client.reads.Wait()
	})
}

func TestExcessBehindASmallConnectionPoolIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newPooledClient(New(1), 128)
		if client.offerTwiceTheCapacity(t, 4*time.Second, 1); client.maxLatency > 2*RequestTimeout {
			t.Errorf("a read was neither answered nor refused for %v", client.maxLatency)
		}
	})
}
