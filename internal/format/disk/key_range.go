package disk

import (
	"bytes"
	"fmt"
)

// KeyRange is the keys in [Start, End).
type KeyRange struct{ Start, End []byte }

// NewPointRange returns the range that holds only key.
func NewPointRange(key []byte) KeyRange {
	end := append(bytes.Clone(key), 0)
	return KeyRange{end[:len(key):len(key)], end}
}

// Overlaps reports whether some key is in both ranges, which must not be empty.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return bytes.Compare(r.Start, other.End) < 0 && bytes.Compare(other.Start, r.End) < 0
}

// Contains reports whether every key of other is in r.
func (r KeyRange) Contains(other KeyRange) bool {
	return bytes.Compare(r.Start, other.Start) <= 0 && bytes.Compare(other.End, r.End) <= 0
}

// Union returns the smallest range that contains both ranges.
func (r KeyRange) Union(other KeyRange) KeyRange {
	if bytes.Compare(other.Start, r.Start) < 0 {
		r.Start = other.Start
	}
	if bytes.Compare(other.End, r.End) > 0 {
		r.End = other.End
	}
	return r
}

// Intersect returns the keys that are in both ranges, which must overlap.
func (r KeyRange) Intersect(other KeyRange) KeyRange {
	if bytes.Compare(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if bytes.Compare(other.End, r.End) < 0 {
		r.End = other.End
	}
	return r
}

func (r KeyRange) String() string { return fmt.Sprintf("[%q, %q)", r.Start, r.End) }

// NodeMetadata holds the store's own keys and the tables that concern the whole node. No peer can
// restore them, so a node with damage in this range stays down.
var NodeMetadata = KeyRange{[]byte{0}, []byte{byte(TableDormant)}}

// ReplicaData is the range of TableReplicaData, in which damage concerns only the replicas that own the
// keys. The tables outside NodeMetadata and ReplicaData are the catalog, which lists those replicas.
var ReplicaData = KeyRange{[]byte{byte(TableReplicaData)}, []byte{byte(TableReplicaData) + 1}}

// DocumentData is ReplicaData without the storage IDs whose first byte is 0, which home shards get.
var DocumentData = KeyRange{[]byte{byte(TableReplicaData), 1}, ReplicaData.End}
