package yjs

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// contentKind is the low five bits of a block's first byte.
type contentKind byte

const (
	kindGC contentKind = iota
	kindDeleted
	kindJSON
	kindBinary
	kindString
	kindEmbed
	kindFormat
	kindType
	kindAny
	kindDocument
	kindSkip
)

// The shared types that have a name, and the highest type number.
const (
	typeXMLElement = 3
	typeXMLHook    = 5
	typeXMLText    = 6
)

// isSequence reports whether content of this kind can span several clocks.
func (k contentKind) isSequence() bool {
	return k.isTombstone() || k == kindJSON || k == kindString || k == kindAny
}

// isTombstone reports whether content of this kind is only the length of deleted content.
func (k contentKind) isTombstone() bool {
	return k == kindGC || k == kindDeleted
}

// skipContent validates a block's content and returns the number of clocks that it spans.
func (d *decoder) skipContent(kind contentKind) (length uint64) {
	switch kind {
	case kindGC, kindDeleted, kindSkip:
		return d.readUint()
	case kindString:
		for text := d.readString(); len(text) > 0; {
			length += countUTF16Units(d.cutStep(&text))
		}
		return length
	case kindJSON, kindAny:
		for range d.readElements {
			d.skipElement(kind)
			length++
		}
		return length
	case kindBinary:
		d.readBytes()
	case kindEmbed:
		d.checkJSON(d.readString())
	case kindFormat:
		d.readString()
		d.checkJSON(d.readString())
	case kindType:
		if typeNumber := d.readUint(); typeNumber == typeXMLElement || typeNumber == typeXMLHook {
			d.readString()
		} else if typeNumber > typeXMLText {
			d.fail("unknown shared type %d", typeNumber)
		}
	case kindDocument:
		d.readString()
		if d.skipAny(0) != tagObject {
			d.fail("subdocument options are not an object")
		}
	default:
		d.fail("unknown content kind %d", kind)
	}
	return 1
}

// skipElement validates one element of kindJSON or kindAny content.
func (d *decoder) skipElement(kind contentKind) {
	if kind == kindAny {
		d.skipAny(0)
	} else if text := d.readString(); string(text) != "undefined" {
		d.checkJSON(text)
	}
}

// countUTF16Units returns the JavaScript length of valid UTF-8 text.
func countUTF16Units(text []byte) (unitCount uint64) {
	// A byte that starts with the bits 10 continues a character, and one with 1111 starts a surrogate pair.
	const wordBytes, highBits = 8, 0x8080808080808080
	for ; len(text) >= wordBytes; text = text[wordBytes:] {
		word := binary.LittleEndian.Uint64(text)
		continuations, pairs := word&^(word<<1)&highBits, word&(word<<1)&(word<<2)&(word<<3)&highBits
		unitCount += uint64(wordBytes - bits.OnesCount64(continuations) + bits.OnesCount64(pairs))
	}
	for _, character := range text {
		if character >= 0xF0 {
			unitCount += 2
		} else if utf8.RuneStart(character) {
			unitCount++
		}
	}
	return unitCount
}

// contentCursor cuts a block's payload into consecutive pieces, in linear total time.
type contentCursor struct {
	kind      contentKind
	remainder []byte
	// inSurrogatePair is set if the last cut consumed only the first half of a surrogate pair.
	inSurrogatePair bool
}

// cutPayload returns the payload of the next length clocks.
func (c *contentCursor) cutPayload(length uint64) []byte {
	switch {
	case length == 0:
		return nil
	case c.kind == kindString:
		return c.cutString(length)
	case c.kind == kindJSON || c.kind == kindAny:
		elements := decoder{data: c.remainder}
		for range length {
			elements.skipElement(c.kind)
		}
		return c.cutBytes(elements.offset)
	default:
		return c.cutBytes(len(c.remainder))
	}
}

// cutString replaces each half of a divided surrogate pair with U+FFFD, as Yjs does.
func (c *contentCursor) cutString(length uint64) []byte {
	startsInPair := c.inSurrogatePair
	unitCount, byteCount := uint64(0), 0
	if startsInPair {
		unitCount++
	}
	for unitCount < length {
		_, size := utf8.DecodeRune(c.remainder[byteCount:])
		byteCount += size
		unitCount += 1 + uint64(size/utf8.UTFMax)
	}
	text := c.cutBytes(byteCount)
	c.inSurrogatePair = unitCount > length
	if c.inSurrogatePair {
		end := byteCount - utf8.UTFMax
		text = utf8.AppendRune(text[:end:end], utf8.RuneError)
	}
	if startsInPair {
		text = append(utf8.AppendRune(nil, utf8.RuneError), text...)
	}
	return text
}

func (c *contentCursor) cutBytes(byteCount int) (piece []byte) {
	piece, c.remainder = c.remainder[:byteCount:byteCount], c.remainder[byteCount:]
	return piece
}
