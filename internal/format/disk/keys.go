// Package disk defines the stored format: the key layout here, and the values in
// proto/bivane/disk.
package disk

import (
	"encoding/binary"
	"fmt"

	"github.com/bivane/fabric/internal/format/version"
)

const (
	// FormatVersion is the stored format of a node whose cluster has version.MaxCluster.
	FormatVersion = int(version.MaxCluster)
	// InitialFormatVersion is that of a node that knows of no higher cluster version, whose disk release 0.3.0 must still open.
	InitialFormatVersion = int(version.MinCluster)
	// MinFormatVersion is the first released version. Every later one only adds tables and fields
	// whose absence has the earlier meaning, so a store is upgraded without rewriting its data.
	MinFormatVersion = 2
)

// Table is the first byte of a key. Each table is one contiguous key range.
type Table byte

// The tables of a node's store. One that concerns the whole node must be in the range NodeMetadata.
const (
	// TableNode maps a name to a value that concerns the whole node.
	TableNode Table = 'a'
	// TableLazyEntry is TableClusterEntry for the entries that spread lazily.
	TableLazyEntry Table = 'b'
	// TableRevocation is TableClusterEntry for the revocations of tokens.
	TableRevocation Table = 'V'
	// TableQuarantined maps a storage ID and a group key to the ReplicaState of a replica with damaged data.
	// Without it, a node cannot tell which of its data it must keep.
	TableQuarantined Table = 'Q'
	// TableUnregistered is TableQuarantined for a replica whose home shard does not register its history.
	TableUnregistered Table = 'U'
	// TableClusterEntry maps the key of a wire.ClusterEntry to that entry.
	TableClusterEntry Table = 'c'
	// TableDormant maps a group key and a group ID to the wire.KeyedRecord of a dormant replica.
	TableDormant Table = 'd'
	// TableForwarding maps a group key to its forwarding pointer, a wire.Record.
	TableForwarding Table = 'f'
	// TableDisplacedPointer is reserved. Release 0.3.0 kept forwarding pointers of unregistered groups in it, which are only hints.
	TableDisplacedPointer Table = 'g'
	// TableReleasedStorage maps a document's key to the 8-byte storage IDs of its deleted, unerased copies.
	TableReleasedStorage Table = 'x'
	// TableDeletionCheck maps a document's key to the wire.Configuration that has removed its replica, until the
	// home shard has answered whether the document is deleted.
	TableDeletionCheck Table = 'w'
	// TableIncomplete maps the storage ID of an unfinished inbound transfer to its group key.
	TableIncomplete Table = 'i'
	// TableRetainedCopy maps a document's key to a RetainedCopy.
	TableRetainedCopy Table = 'k'
	// TableReplicaState maps a group key to a ReplicaState.
	TableReplicaState Table = 'm'
	// TableRecoveryMarks maps a sequence number to the RecoveryMarks of one turn. Release 0.3.0 never has any.
	TableRecoveryMarks Table = 'n'
	// TableReplicaData maps a storage ID and a suffix to a log entry or a state machine value.
	TableReplicaData Table = 'r'
	// TableUnarchivedTombstone maps a deleted document's key to the wire.ObjectName of its tombstone, until the archive has that. Only release 0.4.0 writes it.
	TableUnarchivedTombstone Table = 't'
	// TablePendingUpdates maps an entry's ID to its PendingUpdates, and that ID and an index to a chunk of their bytes.
	// Release 0.3.0 ignores it.
	TablePendingUpdates Table = 'y'
	// TableSpooledObject maps a residency, a time and an ID to a wire.ArchiveCall of a deleted document, until the archive has that.
	// It needs cluster version 6.
	TableSpooledObject Table = 'z'
)

// Key returns the key of name in the table, with capacity for an 8-byte suffix.
func (t Table) Key(name string) []byte {
	return append(append(make([]byte, 0, 9+len(name)), byte(t)), name...)
}

// NumericKey returns the key of id in the table, with capacity for a short suffix.
func (t Table) NumericKey(id uint64) []byte { return t.AppendNumericKey(make([]byte, 0, 24), id) }

// AppendNumericKey appends the key of id in the table to buffer.
func (t Table) AppendNumericKey(buffer []byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(t)), id)
}

// Bounds returns the key range of the table.
func (t Table) Bounds() (start, end []byte) {
	return []byte{byte(t)}, []byte{byte(t) + 1}
}

// Value is a message with a stored form.
type Value interface {
	SizeVT() int
	UnmarshalVT(data []byte) error
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Encode returns the stored form of value.
func Encode(value Value) []byte { return AppendEncoded(nil, value) }

// AppendEncoded appends the stored form of value to buffer.
func AppendEncoded(buffer []byte, value Value) []byte {
	buffer = append(buffer, make([]byte, value.SizeVT())...)
	// The encoder fills the buffer from its end.
	if _, err := value.MarshalToSizedBufferVT(buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return buffer
}

// Decode parses a stored value.
func Decode[T any, P interface {
	*T
	Value
}](data []byte) *T {
	value := new(T)
	DecodeInto(P(value), data)
	return value
}

// DecodeInto parses data into an empty value. The store has verified its checksum, so a failure is a bug.
func DecodeInto(value Value, data []byte) {
	if err := value.UnmarshalVT(data); err != nil {
		panic(fmt.Sprintf("decode stored %T: %v", value, err))
	}
}

// replicaSectionLength covers the table, the storage ID and the section of a key in TableReplicaData.
const replicaSectionLength = 10

// The sections of a storage ID.
const (
	LogSection   = 'l'
	ValueSection = 'v'
)

// GetPrefixLength returns the length of the part of key that the store's Bloom filters index. A scan
// whose bounds have the same prefix skips the files without it.
//
// The values of an even storage ID whose first byte is 0 are indexed one by one. That suits a home shard, which has keys in
// every file and is read by single keys. Formats before 5 have only odd storage IDs.
func GetPrefixLength(key []byte) int {
	if len(key) > replicaSectionLength && Table(key[0]) == TableReplicaData &&
		(key[1] != 0 || key[replicaSectionLength-2]&1 == 1 || key[replicaSectionLength-1] != ValueSection) {
		return replicaSectionLength
	}
	return len(key)
}
