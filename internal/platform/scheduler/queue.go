package scheduler

import (
	"container/heap"
	"container/list"
	"maps"
)

// Queue orders values by start-time fair queuing on three levels: classes by weight, then the
// tenants of a class equally, then the accounts of a tenant equally. Values with one Key leave in
// order of arrival. Costs may have any unit, such as nanoseconds or bytes.
//
// A Queue is deterministic and is not safe for concurrent use. The zero Queue is empty.
type Queue[T any] struct {
	root flow
}

// Entry is a value's position in a Queue.
type Entry[T any] struct {
	Key   Key
	Value T
	Cost  int64

	flow    *flow // Nil once the entry has left the queue.
	element *list.Element
}

// CompareTenant returns the number of entries in the class of key, and whether one more would give its tenant at least
// the mean of the tenants that wait there, rounded down.
func (q *Queue[T]) CompareTenant(key Key) (classLength int, isLong bool) {
	class := q.root.children[key.Class.String()]
	if class == nil || class.entryCount == 0 {
		return 0, false
	}
	tenantLength := 1
	if tenant := class.children[key.Tenant]; tenant != nil {
		tenantLength += tenant.entryCount
	}
	return class.entryCount, tenantLength >= class.entryCount/len(class.active)
}

// Len returns the number of entries.
func (q *Queue[T]) Len() int { return q.root.entryCount }

// Push adds a value, whose estimated cost is charged to key when Pop returns it.
func (q *Queue[T]) Push(key Key, value T, cost int64) *Entry[T] {
	current := &q.root
	current.entryCount++
	for _, step := range key.getPath() {
		child := current.ensureChild(step)
		if child.entryCount++; child.entryCount == 1 {
			current.activateChild(child, cost)
		}
		current = child
	}
	entry := &Entry[T]{Key: key, Value: value, Cost: cost, flow: current}
	entry.element = current.entries.PushBack(entry)
	return entry
}

// Pop removes the next entry. It returns nil if there is none.
func (q *Queue[T]) Pop() *Entry[T] { return q.PopIf(func(Class) bool { return true }) }

// PopIf is Pop among the classes for which isEligible returns true.
func (q *Queue[T]) PopIf(isEligible func(Class) bool) *Entry[T] {
	var current *flow
	for _, class := range q.root.active {
		if (current == nil || class.precedes(current)) && isEligible(class.class) {
			current = class
		}
	}
	if current == nil {
		return nil
	}
	for len(current.active) > 0 {
		current = current.active[0]
	}
	element := current.entries.Front()
	if current.isLIFO {
		element = current.entries.Back()
	}
	entry := element.Value.(*Entry[T])
	q.Charge(entry.Key, entry.Cost)
	q.Remove(entry)
	return entry
}

// Remove removes entry without a charge, and reports whether it was still in the queue.
func (q *Queue[T]) Remove(entry *Entry[T]) bool {
	if entry.flow == nil {
		return false
	}
	entry.flow.entries.Remove(entry.element)
	for current := entry.flow; current != nil; current = current.parent {
		if current.entryCount--; current.entryCount == 0 {
			current.deactivate()
		}
	}
	entry.flow, entry.element = nil, nil
	return true
}

// Expire is Remove for an entry that timed out. That proves that its key offers more than its share,
// so the key's entries leave newest first until it has none, and those that succeed have a short delay.
func (q *Queue[T]) Expire(entry *Entry[T]) bool {
	if entry.flow != nil {
		entry.flow.isLIFO = true
	}
	return q.Remove(entry)
}

// Charge adds to the service that key has received. A negative cost corrects an estimate. Service on
// a level at which no entry waits delayed no one, and is not recorded.
func (q *Queue[T]) Charge(key Key, cost int64) { q.chargeLevels(key, [...]int64{cost, cost, cost}) }

// chargeLevels is Charge with separate costs for the class, the tenant and the account.
func (q *Queue[T]) chargeLevels(key Key, costs [3]int64) {
	current := &q.root
	for level, step := range key.getPath() {
		if current.entryCount == 0 {
			return
		}
		child := current.ensureChild(step)
		current.chargeChild(child, float64(costs[level]))
		current = child
	}
}

// pathStep identifies a flow among its siblings.
type pathStep struct {
	name   string
	class  Class
	weight float64
}

func (k Key) getPath() [3]pathStep {
	return [3]pathStep{{k.Class.String(), k.Class, k.Class.getWeight()}, {k.Tenant, k.Class, 1}, {k.Account, k.Class, 1}}
}

// flow is the root of a Queue, a class, a tenant or an account. It is active while entryCount is positive.
type flow struct {
	pathStep
	parent     *flow
	entryCount int
	// service is the cost charged to this flow divided by its weight, on the scale of parent.virtualTime.
	service float64
	// activation orders siblings with equal service.
	activation uint64
	heapIndex  int

	// children has the active children, and inactive ones that have had more than their share.
	children        map[string]*flow
	active          flowHeap
	activeWeight    float64
	activationCount uint64
	// virtualTime is the service that a child would have if it had always been active.
	virtualTime float64
	// sweptLength is len(children) after the last removal of inactive children.
	sweptLength int

	entries list.List // Of *Entry, oldest first. Only accounts have entries.
	isLIFO  bool
}

func (f *flow) precedes(other *flow) bool {
	return f.service < other.service || f.service == other.service && f.activation < other.activation
}

func (f *flow) ensureChild(step pathStep) *flow {
	if child := f.children[step.name]; child != nil {
		return child
	}
	if f.children == nil {
		f.children = map[string]*flow{}
	}
	if len(f.children) > 2*f.sweptLength {
		maps.DeleteFunc(f.children, func(_ string, child *flow) bool { return child.entryCount == 0 && child.service <= f.virtualTime })
		f.sweptLength = len(f.children)
	}
	child := &flow{pathStep: step, parent: f}
	f.children[step.name] = child
	return child
}

func (f *flow) activateChild(child *flow, cost int64) {
	if len(f.active) > 0 {
		// The credit that waiting children gained from one expensive sibling must not delay a new one.
		f.virtualTime = min(f.virtualTime, f.active[0].service+float64(cost)/child.weight)
	}
	f.activationCount++
	f.activeWeight += child.weight
	child.service, child.activation = max(child.service, f.virtualTime), f.activationCount
	heap.Push(&f.active, child)
}

func (f *flow) deactivate() {
	f.children, f.sweptLength, f.virtualTime, f.isLIFO = nil, 0, 0, false
	if f.parent != nil {
		f.parent.activeWeight -= f.weight
		heap.Remove(&f.parent.active, f.heapIndex)
	}
}

func (f *flow) chargeChild(child *flow, cost float64) {
	if child.entryCount == 0 {
		child.service = max(child.service, f.virtualTime) + cost/child.weight
		f.virtualTime += cost / (f.activeWeight + child.weight)
		return
	}
	child.service += cost / child.weight
	f.virtualTime += cost / f.activeWeight
	heap.Fix(&f.active, child.heapIndex)
}

type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].precedes(h[j]) }

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap) Push(value any) {
	value.(*flow).heapIndex = len(*h)
	*h = append(*h, value.(*flow))
}

func (h *flowHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
