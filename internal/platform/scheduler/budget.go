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
	parent   *Budget // Nil unless this is a share.
	*budgetQueue
	used int64 // Including the shares.
	held map[string]int64
}

// budgetQueue is common to a Budget and its shares. mu guards all of their fields.
type budgetQueue struct {
	mu      sync.Mutex
	waiters []*budgetWaiter // Oldest first.
}

type budgetWaiter struct {
	budget  *Budget
	tenant  string
	amount  int64
	granted chan struct{}
}

// NewBudget returns a Budget of which nothing is used.
func NewBudget(capacity int64) *Budget {
	return &Budget{capacity: capacity, budgetQueue: new(budgetQueue), held: map[string]int64{}}
}

// NewShare returns a Budget whose tenants together are one tenant of b. However many they are, they leave half of what
// is free to the others, and one of them can take a third.
func (b *Budget) NewShare() *Budget {
	return &Budget{capacity: b.capacity / 2, parent: b, budgetQueue: b.budgetQueue, held: map[string]int64{}}
}

// ReleaseAll returns what every tenant holds. No tenant may use b afterwards.
func (b *Budget) ReleaseAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for tenant, amount := range b.held {
		b.add(tenant, -amount)
	}
	b.grantWaiters()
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
	waiter := &budgetWaiter{budget: b, tenant: tenant, amount: amount, granted: make(chan struct{})}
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
	b.grantWaiters()
}

func (q *budgetQueue) grantWaiters() {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *budgetWaiter) bool {
		isGranted := waiter.budget.take(waiter.tenant, waiter.amount)
		if isGranted {
			close(waiter.granted)
		}
		return isGranted
	})
}

func (b *Budget) take(tenant string, amount int64) bool {
	if b.held[tenant]+amount > b.countFree() || b.used+amount > b.capacity {
		return false
	}
	b.add(tenant, amount)
	return true
}

func (b *Budget) countFree() int64 {
	if b.parent == nil {
		return b.capacity - b.used
	}
	return b.parent.countFree() - b.used
}

func (b *Budget) add(tenant string, amount int64) {
	for budget := b; budget != nil; budget = budget.parent {
		budget.used += amount
	}
	if b.held[tenant] += amount; b.held[tenant] == 0 {
		delete(b.held, tenant)
	}
}
