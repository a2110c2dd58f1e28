package host

import "time"

// heapArity keeps the children of an element in two cache lines.
const heapArity = 4

// scheduledTimer holds the order of its timer, because a comparison that read the timers would miss the cache at each level.
type scheduledTimer struct {
	deadline time.Duration
	sequence uint64
	timer    *Timer
}

func (s *scheduledTimer) isBefore(other *scheduledTimer) bool {
	return s.deadline < other.deadline || s.deadline == other.deadline && s.sequence < other.sequence
}

// timerHeap is a min-heap that maintains Timer.heapIndex.
type timerHeap []scheduledTimer

func (h *timerHeap) addTimer(added scheduledTimer) {
	*h = append(*h, added)
	h.fillGap(len(*h)-1, added)
}

func (h *timerHeap) removeTimer(index int) {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[index].timer.heapIndex = -1
	(*h)[lastIndex] = scheduledTimer{}
	if *h = (*h)[:lastIndex]; index < lastIndex {
		h.fillGap(index, last)
	}
}

// fillGap moves the gap at index up or down until element belongs there.
func (h timerHeap) fillGap(index int, element scheduledTimer) {
	for ; index > 0 && element.isBefore(&h[(index-1)/heapArity]); index = (index - 1) / heapArity {
		h.setElement(index, h[(index-1)/heapArity])
	}
	for first := index*heapArity + 1; first < len(h); first = index*heapArity + 1 {
		least := first
		for child := first + 1; child < min(first+heapArity, len(h)); child++ {
			if h[child].isBefore(&h[least]) {
				least = child
			}
		}
		if element.isBefore(&h[least]) {
			break
		}
		h.setElement(index, h[least])
		index = least
	}
	h.setElement(index, element)
}

func (h timerHeap) setElement(index int, element scheduledTimer) {
	h[index], element.timer.heapIndex = element, index
}
