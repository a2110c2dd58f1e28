package world

import "time"

type event struct {
	time     time.Duration
	sequence uint64
	callback func()
}

func (e event) isBefore(other event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap by time and then by insertion order. container/heap would allocate
// twice for each event.
type eventQueue struct {
	heap     []event
	sequence uint64
}

func (q *eventQueue) pushEvent(at time.Duration, callback func()) {
	q.sequence++
	added := event{at, q.sequence, callback}
	q.heap = append(q.heap, added)
	index := len(q.heap) - 1
	for ; index > 0 && added.isBefore(q.heap[(index-1)/2]); index = (index - 1) / 2 {
		q.heap[index] = q.heap[(index-1)/2]
	}
	q.heap[index] = added
}

// popDue removes the first event, unless it is after deadline.
func (q *eventQueue) popDue(deadline time.Duration) (event, bool) {
	if len(q.heap) == 0 || q.heap[0].time > deadline {
		return event{}, false
	}
	count := len(q.heap) - 1
	first, last := q.heap[0], q.heap[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.heap[child+1].isBefore(q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(last) {
			break
		}
		q.heap[index], index = q.heap[child], child
	}
	q.heap[index] = last
	q.heap[count] = event{}
	q.heap = q.heap[:count]
	return first, true
}
