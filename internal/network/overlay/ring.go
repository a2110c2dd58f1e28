package overlay

import (
	"cmp"
	"iter"
	"slices"
)

type direction int

const (
	clockwise        direction = 1
	counterclockwise direction = -1
)

var directions = [2]direction{clockwise, counterclockwise}

// ring is a list of sites that is sorted by ring ID.
type ring []*Site

// computeRingDistance returns the length of the shorter arc between two positions.
func computeRingDistance(a, b uint64) uint64 { return min(a-b, b-a) }

// isCloser reports whether a is strictly closer to position than b. The order is total and the same
// on every node, so a route that follows it cannot loop.
func isCloser(a, b *Site, position uint64) bool {
	distanceA := computeRingDistance(a.ringID, position)
	distanceB := computeRingDistance(b.ringID, position)
	return distanceA < distanceB || distanceA == distanceB && a.name < b.name
}

// searchIndex returns the index of the first site whose ring ID is at least position.
func (r ring) searchIndex(position uint64) int {
	index, _ := slices.BinarySearchFunc(r, position, func(site *Site, position uint64) int {
		return cmp.Compare(site.ringID, position)
	})
	return index
}

// iterateFrom yields every site that is not exactly at position, in the given direction.
func (r ring) iterateFrom(position uint64, step direction) iter.Seq[*Site] {
	return func(yield func(*Site) bool) {
		start := r.searchIndex(position) + len(r)
		if step == counterclockwise {
			start--
		}
		for offset := range r {
			if site := r[(start+offset*int(step))%len(r)]; site.ringID != position && !yield(site) {
				return
			}
		}
	}
}

// listAdjacent returns the first count live sites from position, and at most count unreachable
// sites that lie between them.
func (r ring) listAdjacent(position uint64, step direction, count int) (live, unreachable []*Site) {
	for site := range r.iterateFrom(position, step) {
		if len(live) == count {
			break
		}
		if site.IsLive() {
			live = append(live, site)
		} else if len(unreachable) < count {
			unreachable = append(unreachable, site)
		}
	}
	return live, unreachable
}

// listAround returns the sites that a node at position keeps for its part of the ring.
func (r ring) listAround(position uint64, includeUnreachable bool) []*Site {
	var sites []*Site
	for _, step := range directions {
		live, unreachable := r.listAdjacent(position, step, retainedNeighbourCount)
		sites = appendUnique(sites, live...)
		if includeUnreachable {
			sites = appendUnique(sites, unreachable...)
		}
	}
	return sites
}

// appendUnique appends the values that are neither nil nor already in list.
func appendUnique[T any](list []*T, values ...*T) []*T {
	for _, value := range values {
		if value != nil && !slices.Contains(list, value) {
			list = append(list, value)
		}
	}
	return list
}

// takeFirst returns at most count leading values of list. Appending to the result copies it.
func takeFirst[T any](list []T, count int) []T { return slices.Clip(list[:min(count, len(list))]) }
