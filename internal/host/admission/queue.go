package admission

import (
	"math"
	"slices"
)

// Queue orders the items that wait for one resource. It serves the classes in order of priority, but
// lets none get further ahead of its weighted share than a burst, so no class starves. Within a class,
// the order is FIFO. It is not safe for concurrent use.
//
// Strict priority would stop repairs for as long as an overload lasts. Plain fair queueing would make
// the second of two edits wait for a backup.
type Queue[T any] struct {
	burstCost int64
	classes   [ClassCount]classQueue[T]
}

type classQueue[T any] struct {
	// items[head:] are waiting.
	items []T
	head  int
	// lead is how far the weighted cost of the class exceeds that of the least served waiting class.
	lead int64
}

// NewQueue returns an empty queue. burstCost has the unit of the costs that are passed to Charge.
func NewQueue[T any](burstCost int64) *Queue[T] { return &Queue[T]{burstCost: burstCost} }

// Len returns the number of waiting items of class.
func (q *Queue[T]) Len(class Class) int { return len(q.classes[class].items) - q.classes[class].head }

// Push adds item. The caller bounds the length of the queue.
func (q *Queue[T]) Push(class Class, item T) {
	q.classes[class].items = append(q.classes[class].items, item)
}

// Insert adds item behind the oldest index items of class.
func (q *Queue[T]) Insert(class Class, index int, item T) {
	c := &q.classes[class]
	c.items = slices.Insert(c.items, c.head+index, item)
}

// Peek returns the oldest item of class, which must have one.
func (q *Queue[T]) Peek(class Class) T { return q.Get(class, 0) }

// Get returns the item of class that index others precede.
func (q *Queue[T]) Get(class Class, index int) T {
	return q.classes[class].items[q.classes[class].head+index]
}

// Pop removes and returns the oldest item of class, which must have one.
func (q *Queue[T]) Pop(class Class) (item T) {
	c := &q.classes[class]
	item, c.items[c.head] = c.items[c.head], item
	if c.head++; c.head >= q.Len(class) {
		c.items, c.head = slices.Delete(c.items, 0, c.head), 0
	}
	return item
}

// SelectClass returns the class to serve next, or false if the queue is empty.
func (q *Queue[T]) SelectClass() (Class, bool) {
	minLead := q.getMinLead()
	for class := range ClassCount {
		if q.Len(class) > 0 && q.classes[class].lead-minLead <= q.burstCost*class.getCostFactor() {
			return class, true
		}
	}
	return 0, false
}

// Charge records that an item of class has used cost of the resource. A resource that no other class
// waits for is free.
func (q *Queue[T]) Charge(class Class, cost int64) {
	q.classes[class].lead += cost * class.getCostFactor()
	minLead := q.getMinLead()
	for index := range q.classes {
		q.classes[index].lead = max(0, q.classes[index].lead-minLead)
	}
}

func (q *Queue[T]) getMinLead() int64 {
	minLead := int64(math.MaxInt64)
	for class := range ClassCount {
		if q.Len(class) > 0 {
			minLead = min(minLead, q.classes[class].lead)
		}
	}
	return minLead
}
