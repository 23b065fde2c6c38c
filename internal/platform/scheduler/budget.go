package scheduler

import (
	"context"
	"fmt"
	"slices"
	"sync"
)

// Budget divides a quantity, such as bytes or connections, among tenants. A tenant that holds some gets
// more only while it would hold no more than is free. So one tenant can take half of the capacity, and
// n greedy tenants leave about 1/(n+1) of it for the next. A Budget is safe for concurrent use.
type Budget struct {
	capacity int64

	mu      sync.Mutex
	used    int64
	held    map[string]int64
	waiters []*budgetWaiter // Oldest first.
}

type budgetWaiter struct {
	tenant  string
	amount  int64
	granted chan struct{}
}

// NewBudget returns a Budget of which nothing is used.
func NewBudget(capacity int64) *Budget {
	return &Budget{capacity: capacity, held: map[string]int64{}}
}

// Capacity returns the most that all tenants can hold together.
func (b *Budget) Capacity() int64 { return b.capacity }

// Used returns what all tenants hold.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// TryAcquire takes amount for tenant, unless that would exceed its share.
func (b *Budget) TryAcquire(tenant string, amount int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.take(tenant, amount)
}

// Acquire waits until TryAcquire would succeed. What tenant already holds must be released
// independently of this call, or the call may wait until ctx is canceled.
func (b *Budget) Acquire(ctx context.Context, tenant string, amount int64) error {
	if amount > b.capacity {
		return fmt.Errorf("amount %d exceeds the budget's capacity of %d", amount, b.capacity)
	}
	b.mu.Lock()
	if b.take(tenant, amount) {
		b.mu.Unlock()
		return nil
	}
	waiter := &budgetWaiter{tenant: tenant, amount: amount, granted: make(chan struct{})}
	b.waiters = append(b.waiters, waiter)
	b.mu.Unlock()

	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	index := slices.Index(b.waiters, waiter)
	if index < 0 {
		return nil // It was granted while this goroutine waited for the mutex.
	}
	b.waiters = slices.Delete(b.waiters, index, index+1)
	return ctx.Err()
}

// Release returns amount, which may be a part of what tenant acquired.
func (b *Budget) Release(tenant string, amount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if held := b.held[tenant]; amount > held {
		panic(fmt.Sprintf("tenant %q releases %d of a budget but holds %d", tenant, amount, held))
	}
	b.add(tenant, -amount)
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *budgetWaiter) bool {
		isGranted := b.take(waiter.tenant, waiter.amount)
		if isGranted {
			close(waiter.granted)
		}
		return isGranted
	})
}

func (b *Budget) take(tenant string, amount int64) bool {
	if b.held[tenant]+amount > b.capacity-b.used {
		return false
	}
	b.add(tenant, amount)
	return true
}

func (b *Budget) add(tenant string, amount int64) {
	b.used += amount
	if b.held[tenant] += amount; b.held[tenant] == 0 {
		delete(b.held, tenant)
	}
}
