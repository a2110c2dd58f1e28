package yjs

// Fields of a block's first byte.
const (
	kindMask        = 0x1F
	flagMapKey      = 0x20
	flagRightOrigin = 0x40
	flagOrigin      = 0x80
)

// itemID identifies one element: a character, a value or a shared type.
type itemID struct {
	client, clock uint64
}

// block is what Yjs calls a struct: consecutive elements that one client inserted. It stays
// encoded, because most blocks are only ever copied.
type block struct {
	clockRange
	// encoded is valid and immutable.
	encoded []byte
}

func (b block) getKind() contentKind {
	return contentKind(b.encoded[0] & kindMask)
}

// item is a decoded block.
type item struct {
	clockRange
	kind  contentKind
	flags byte
	// origin and rightOrigin are the neighbours at the time of insertion, if their flags are set.
	origin, rightOrigin itemID
	// encodedParent is the parent and the map key. Only an item without origins has them.
	encodedParent []byte
	// parent is set if encodedParent names a nested type, and not a root type.
	parent    itemID
	hasParent bool
	// payload is the content, without the length prefix of a sequence.
	payload []byte
}

// readHeader reads everything of a block that precedes its content.
func (d *decoder) readHeader() (header item) {
	first := d.readUint8()
	header.kind = contentKind(first & kindMask)
	if header.kind == kindGC || header.kind == kindSkip {
		if first&^kindMask != 0 {
			d.fail("struct of kind %d has item flags", header.kind)
		}
		return header
	}
	header.flags = first &^ kindMask
	if header.flags&flagOrigin != 0 {
		header.origin = itemID{d.readUint(), d.readUint()}
	}
	if header.flags&flagRightOrigin != 0 {
		header.rightOrigin = itemID{d.readUint(), d.readUint()}
	}
	if header.flags&(flagOrigin|flagRightOrigin) != 0 {
		return header
	}
	start := d.offset
	header.hasParent = d.readUint() != 1
	if header.hasParent {
		header.parent = itemID{d.readUint(), d.readUint()}
	} else {
		d.readString()
	}
	if header.flags&flagMapKey != 0 {
		d.readString()
	}
	header.encodedParent = d.data[start:d.offset]
	return header
}

// readBlock validates the block whose first element is id.
func (d *decoder) readBlock(id itemID) block {
	var header item
	return d.readBlockAndHeader(id, &header)
}

func (d *decoder) readBlockAndHeader(id itemID, header *item) block {
	start := d.offset
	*header = d.readHeader()
	length := d.skipContent(header.kind)
	// Yjs waits for a missing element of another client, but throws on one of the same client.
	isForward := func(reference itemID) bool { return reference.client == id.client && reference.clock >= id.clock }
	switch {
	case length == 0 || id.clock+length > maxSafeInteger:
		d.fail("struct %d:%d has invalid length %d", id.client, id.clock, length)
	case header.flags&flagOrigin != 0 && isForward(header.origin),
		header.flags&flagRightOrigin != 0 && isForward(header.rightOrigin),
		header.hasParent && isForward(header.parent):
		d.fail("struct %d:%d refers to a later struct of its client", id.client, id.clock)
	}
	return block{clockRange{id.clock, id.clock + length}, d.data[start:d.offset:d.offset]}
}

func (b block) decode() item {
	d := decoder{data: b.encoded}
	decoded := d.readHeader()
	if decoded.kind.isSequence() {
		d.readUint()
	}
	decoded.clockRange, decoded.payload = b.clockRange, b.encoded[d.offset:]
	return decoded
}

func appendItem(buffer []byte, source *item) []byte {
	return append(appendItemHeader(buffer, source, len(source.payload)), source.payload...)
}

// appendItemHeader appends what precedes a payload of payloadBytes.
func appendItemHeader(buffer []byte, source *item, payloadBytes int) []byte {
	if source.kind == kindGC {
		return appendUints(buffer, uint64(kindGC), source.getLength())
	}
	buffer = append(buffer, byte(source.kind)|source.flags)
	if source.flags&flagOrigin != 0 {
		buffer = appendUints(buffer, source.origin.client, source.origin.clock)
	}
	if source.flags&flagRightOrigin != 0 {
		buffer = appendUints(buffer, source.rightOrigin.client, source.rightOrigin.clock)
	}
	buffer = append(buffer, source.encodedParent...)
	if source.kind == kindString {
		return appendUints(buffer, uint64(payloadBytes))
	}
	if source.kind.isSequence() {
		buffer = appendUints(buffer, source.getLength())
	}
	return buffer
}

// blockSlicer returns parts of one block, in ascending order.
type blockSlicer struct {
	client uint64
	source item
	cursor contentCursor
	clock  uint64
}

func newBlockSlicer(client uint64, source block) blockSlicer {
	decoded := source.decode()
	return blockSlicer{client, decoded, contentCursor{kind: decoded.kind, remainder: decoded.payload}, source.start}
}

func (s *blockSlicer) sliceItem(part clockRange) item {
	result := s.source
	if part == result.clockRange {
		return result
	}
	if part.start > result.start {
		result.flags |= flagOrigin
		result.origin = itemID{s.client, part.start - 1}
		result.encodedParent, result.hasParent = nil, false
	}
	s.cursor.cutPayload(part.start - s.clock)
	result.clockRange, result.payload = part, s.cursor.cutPayload(part.getLength())
	s.clock = part.end
	return result
}
