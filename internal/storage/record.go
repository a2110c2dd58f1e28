package storage

import "encoding/binary"

// recordKind is the first byte of a record. The values are part of the stored format.
type recordKind byte

const (
	kindSet recordKind = iota + 1
	kindDelete
	// kindDeleteRange has the start of the range as its key, and the end as its value.
	kindDeleteRange
	// kindSeal is the last record of a segment that has a successor.
	kindSeal
)

const maxRecordHeaderBytes = 1 + 2*binary.MaxVarintLen64

// record is one write. The log and the memtable store it as the kind, the lengths of the key and the
// value as uvarints, the key and the value.
type record struct {
	kind       recordKind
	key, value []byte
}

func appendRecord(data []byte, r record) []byte {
	data = binary.AppendUvarint(append(data, byte(r.kind)), uint64(len(r.key)))
	data = binary.AppendUvarint(data, uint64(len(r.value)))
	return append(append(data, r.key...), r.value...)
}

// decodeRecord parses the first record of data, which comes from memory or has passed a checksum.
func decodeRecord(data []byte) (r record, rest []byte) {
	keyLength, keyLengthBytes := binary.Uvarint(data[1:])
	valueLength, valueLengthBytes := binary.Uvarint(data[1+keyLengthBytes:])
	body := data[1+keyLengthBytes+valueLengthBytes:]
	end := keyLength + valueLength
	return record{recordKind(data[0]), body[:keyLength:keyLength], body[keyLength:end:end]}, body[end:]
}
