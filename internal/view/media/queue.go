package media

import (
	"context"
	"slices"
	"sync"
	"time"
)

// fairQueue is a weighted semaphore for work that cannot yield. It gives equal time to the hosts that wait, and then to the accounts
// of a host. So a job waits for those that are running, but not for another's backlog. It is safe for concurrent use.
type fairQueue struct {
	// An account that holds some of capacity gets more only up to accountCapacity.
	capacity, accountCapacity int64

	mutex sync.Mutex
	root  queueNode // Its children are hosts, and theirs are accounts.
}

// queueNode exists while it has jobs, which wait or run.
type queueNode struct {
	children []*queueNode // Oldest first.
	name     string
	jobCount int
	held     int64
	usedTime time.Duration
	waiters  []*queueWaiter // Of an account, oldest first.
}

type queueWaiter struct {
	amount  int64
	granted chan struct{}
}

// joinChild adds a job to a child. A new child starts level with the others, so that returning gains no time.
func (n *queueNode) joinChild(name string) *queueNode {
	index := slices.IndexFunc(n.children, func(child *queueNode) bool { return child.name == name })
	if index < 0 {
		added := &queueNode{name: name}
		for index, child := range n.children {
			if index == 0 || child.usedTime < added.usedTime {
				added.usedTime = child.usedTime
			}
		}
		index, n.children = len(n.children), append(n.children, added)
	}
	n.children[index].jobCount++
	return n.children[index]
}

func (n *queueNode) leaveChild(child *queueNode, usedTime time.Duration) {
	child.usedTime += usedTime
	if child.jobCount--; child.jobCount == 0 {
		n.children = slices.DeleteFunc(n.children, func(other *queueNode) bool { return other == child })
	}
}

// findNextAccount returns the account below n whose turn is next, or nil.
func (n *queueNode) findNextAccount(accountCapacity int64) (account *queueNode) {
	if len(n.waiters) > 0 && (n.held == 0 || n.held+n.waiters[0].amount <= accountCapacity) {
		return n
	}
	var leastTime time.Duration
	for _, child := range n.children {
		if account == nil || child.usedTime < leastTime {
			if found := child.findNextAccount(accountCapacity); found != nil {
				account, leastTime = found, child.usedTime
			}
		}
	}
	return account
}

// grantWaiters requires the mutex. No smaller job passes the next one, which could otherwise starve.
func (q *fairQueue) grantWaiters() {
	for {
		account := q.root.findNextAccount(q.accountCapacity)
		if account == nil || q.root.held+account.waiters[0].amount > q.capacity {
			return
		}
		waiter := account.waiters[0]
		account.waiters, account.held, q.root.held = account.waiters[1:], account.held+waiter.amount, q.root.held+waiter.amount
		close(waiter.granted)
	}
}

// acquire waits for amount, which is at most the capacity. The caller calls release once.
func (q *fairQueue) acquire(ctx context.Context, blob hostedBlob, amount int64) (release func(), err error) {
	waiter := &queueWaiter{amount, make(chan struct{})}
	q.mutex.Lock()
	host := q.root.joinChild(blob.hostURL)
	account := host.joinChild(string(blob.DID))
	account.waiters = append(account.waiters, waiter)
	q.grantWaiters()
	q.mutex.Unlock()
	leave := func(usedTime time.Duration) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if index := slices.Index(account.waiters, waiter); index >= 0 {
			account.waiters = slices.Delete(account.waiters, index, index+1)
		} else {
			account.held, q.root.held = account.held-amount, q.root.held-amount
		}
		host.leaveChild(account, usedTime)
		q.root.leaveChild(host, usedTime)
		q.grantWaiters()
	}
	select {
	case <-waiter.granted:
		start := time.Now()
		return func() { leave(time.Since(start)) }, nil
	case <-ctx.Done():
		leave(0)
		return nil, ctx.Err()
	}
}
