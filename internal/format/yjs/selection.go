package yjs

import (
	"maps"
	"slices"
)

// Selection finds the updates that each have their dependencies in a frontier, or else all that complete each other.
// The check of each update may visit every pending run, so it works in steps. The frontier may grow between two of them.
type Selection struct {
	frontier *Frontier
	updates  []*Footprint
	// The updates before checkedCount have been checked by themselves. candidates are those that may complete each other.
	checkedCount int
	candidates   []int

	// Indexes is the result. If it is empty and the frontier has not grown meanwhile, that cannot change before
	// the frontier gets an element of a client in Awaited.
	Indexes []int
	Awaited ClientSet
}

// StartSelection does no work yet. updates must not change until the selection is done.
func (f *Frontier) StartSelection(updates []*Footprint) *Selection {
	return &Selection{frontier: f, updates: updates, Awaited: ClientSet{}}
}

// IsDone reports whether the result is final.
func (s *Selection) IsDone() bool {
	return s.checkedCount == len(s.updates) && (len(s.Indexes) > 0 || len(s.candidates) == 0)
}

// Advance takes one step, and returns about the number of runs that it has visited. It requires that IsDone is false.
func (s *Selection) Advance() (visitCount int) {
	if index := s.checkedCount; index < len(s.updates) {
		t := s.frontier.startTrial(s.updates[index])
		if t.isComplete(s.updates[index]) {
			s.Indexes = append(s.Indexes, index)
		}
		s.checkedCount, s.candidates = index+1, append(s.candidates, index)
		return t.visitCount
	}
	t, previousCount := s.frontier.startTrial(), len(s.candidates)
	for _, index := range s.candidates {
		t.addUpdate(s.updates[index])
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(index int) bool { return !t.isComplete(s.updates[index]) })
	if len(s.candidates) == previousCount {
		s.Indexes = s.candidates
	}
	maps.DeleteFunc(t.isWaiting, func(_ uint64, isWaiting bool) bool { return !isWaiting })
	maps.Copy(s.Awaited, t.isWaiting)
	return t.visitCount
}
