package checker

import (
	"encoding/binary"
	"errors"
)

// The parts of the Yjs v1 encoding that the updates of a YjsWriter can have, also after a compaction.
const (
	yjsCollected, yjsDeleted, yjsString, yjsSkip = 0, 1, 4, 10

	yjsKindMask, yjsHasRightOrigin, yjsHasOrigin = 0x1f, 0x40, 0x80

	yjsRootName = "text"
)

var errUnexpectedUpdate = errors.New("the update is malformed, or has a structure that no client wrote")

// yjsRange is the elements of one client with clocks in [start, end).
type yjsRange struct {
	client, start, end uint64
	// text is nil if the elements are deleted.
	text []byte
}

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

// encodeYjsUpdate returns the update in which client types text after its element before clock, and
// deletes its elements at deletedClocks.
func encodeYjsUpdate(client, clock uint64, text []byte, deletedClocks []uint64) []byte {
	data := []byte{0}
	if len(text) > 0 {
		if data = appendNumbers(make([]byte, 0, len(text)+32), 1, 1, client, clock); clock == 0 {
			data = append(append(data, yjsString, 1, byte(len(yjsRootName))), yjsRootName...)
		} else {
			data = appendNumbers(append(data, yjsString|yjsHasOrigin), client, clock-1)
		}
		data = append(appendNumbers(data, uint64(len(text))), text...)
	}
	if len(deletedClocks) == 0 {
		return append(data, 0)
	}
	data = appendNumbers(data, 1, client, uint64(len(deletedClocks)))
	for _, deleted := range deletedClocks {
		data = appendNumbers(data, deleted, 1)
	}
	return data
}

type yjsDecoder struct {
	data      []byte
	isInvalid bool
}

func decodeYjsUpdate(data []byte) (insertions, deletions []yjsRange, err error) {
	d := &yjsDecoder{data: data}
	for clientCount := d.readNumber(); clientCount > 0 && !d.isInvalid; clientCount-- {
		for count, client, clock := d.readNumber(), d.readNumber(), d.readNumber(); count > 0 && !d.isInvalid; count-- {
			elements, isSkipped := d.readStruct(client, clock)
			if clock = elements.end; !isSkipped {
				insertions = append(insertions, elements)
			}
		}
	}
	for clientCount := d.readNumber(); clientCount > 0 && !d.isInvalid; clientCount-- {
		for client, count := d.readNumber(), d.readNumber(); count > 0 && !d.isInvalid; count-- {
			start := d.readNumber()
			deletions = append(deletions, yjsRange{client: client, start: start, end: start + d.readNumber()})
		}
	}
	if d.isInvalid || len(d.data) > 0 {
		return nil, nil, errUnexpectedUpdate
	}
	return insertions, deletions, nil
}

// readStruct requires each element to follow its client's previous one, which fixes the order of the text.
func (d *yjsDecoder) readStruct(client, clock uint64) (elements yjsRange, isSkipped bool) {
	var info byte
	if header := d.readBytes(1); header != nil {
		info = header[0]
	}
	kind := info & yjsKindMask
	switch {
	case kind == yjsCollected || kind == yjsSkip:
	case kind != yjsString && kind != yjsDeleted || info&yjsHasRightOrigin != 0:
		d.isInvalid = true
	case info&yjsHasOrigin != 0:
		d.requireCondition(d.readNumber() == client && d.readNumber() == clock-1)
	default:
		d.requireCondition(clock == 0 && d.readNumber() == 1 && string(d.readBytes(d.readNumber())) == yjsRootName)
	}
	elements = yjsRange{client: client, start: clock, end: clock + d.readNumber()}
	if kind == yjsString {
		elements.text = d.readBytes(elements.end - clock)
	}
	return elements, kind == yjsSkip
}

func (d *yjsDecoder) requireCondition(condition bool) { d.isInvalid = d.isInvalid || !condition }

func (d *yjsDecoder) readNumber() uint64 {
	number, size := binary.Uvarint(d.data)
	d.requireCondition(size > 0)
	d.data = d.data[max(size, 0):]
	return number
}

func (d *yjsDecoder) readBytes(count uint64) (data []byte) {
	if d.requireCondition(count <= uint64(len(d.data))); !d.isInvalid {
		data, d.data = d.data[:count], d.data[count:]
	}
	return data
}
