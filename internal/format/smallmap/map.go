// Package smallmap provides a map for the tables of each document and connection, which mostly have one to three keys.
// A built-in map allocates a header and eight slots for its first key.
package smallmap

import (
	"iter"
	"slices"
)

// maxSearchCount is the most entries that a Map searches linearly.
const maxSearchCount = 8

type entry[K comparable, V any] struct {
	value V
	key   K
}

// Map is empty as a zero value, and must not be copied after its first use. Its order depends only on the calls of its methods.
type Map[K comparable, V any] struct {
	entries []entry[K, V]
	// indexes is nil until entries exceeds maxSearchCount.
	indexes map[K]int
}

func (m *Map[K, V]) findIndex(key K) (index int, found bool) {
	if m.indexes != nil {
		index, found = m.indexes[key]
		return index, found
	}
	for index := range m.entries {
		if m.entries[index].key == key {
			return index, true
		}
	}
	return 0, false
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return len(m.entries) }

// Find returns the value of key.
func (m *Map[K, V]) Find(key K) (value V, found bool) {
	index, found := m.findIndex(key)
	if found {
		value = m.entries[index].value
	}
	return value, found
}

// Get is Find, with the zero value for an absent key.
func (m *Map[K, V]) Get(key K) V {
	value, _ := m.Find(key)
	return value
}

// Set adds key or replaces its value.
func (m *Map[K, V]) Set(key K, value V) {
	if index, found := m.findIndex(key); found {
		m.entries[index].value = value
		return
	}
	if count := len(m.entries); count == cap(m.entries) && count < maxSearchCount {
		m.entries = append(slices.Grow([]entry[K, V](nil), count+1), m.entries...)
	}
	m.entries = append(m.entries, entry[K, V]{value, key})
	if m.indexes != nil {
		m.indexes[key] = len(m.entries) - 1
	} else if len(m.entries) > maxSearchCount {
		m.indexes = make(map[K]int, len(m.entries))
		for index := range m.entries {
			m.indexes[m.entries[index].key] = index
		}
	}
}

// Delete does nothing if key is absent.
func (m *Map[K, V]) Delete(key K) {
	index, found := m.findIndex(key)
	if !found {
		return
	}
	last := len(m.entries) - 1
	m.entries[index] = m.entries[last]
	if m.indexes != nil {
		m.indexes[m.entries[index].key] = index
		delete(m.indexes, key)
	}
	m.entries[last] = entry[K, V]{}
	if m.entries = m.entries[:last]; last == 0 && m.indexes != nil {
		*m = Map[K, V]{}
	}
}

// All returns the keys and their values. The loop may replace any value, and delete the current key.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for index := len(m.entries) - 1; index >= 0; index-- {
			if !yield(m.entries[index].key, m.entries[index].value) {
				return
			}
		}
	}
}
