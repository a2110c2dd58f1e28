package yjs

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"unicode/utf8"
)

const (
	// maxSafeInteger is the largest integer that a JavaScript number represents exactly.
	maxSafeInteger = 1<<53 - 1
	// maxValueDepth bounds the nesting of a value, which clients decode and encode recursively.
	maxValueDepth = 512
)

// Type tags of the lib0 "any" encoding.
const (
	tagBytes = 116 + iota
	tagArray
	tagObject
	tagString
	tagTrue
	tagFalse
	tagBigInteger
	tagFloat64
	tagFloat32
	tagInteger
	tagNull
	tagUndefined
)

// decoder reads lib0 values. After the first error every read returns a zero value.
type decoder struct {
	yield  yielder
	data   []byte
	offset int
	err    error
}

// decodeError formats its message only on demand. An owner parses the first edit of every document, and mostly discards the error.
type decodeError struct {
	offset    int
	format    string
	arguments []any
}

func (e *decodeError) Error() string {
	return fmt.Sprintf("byte %d: %s", e.offset, fmt.Sprintf(e.format, e.arguments...))
}

// updateError is the error of a whole update.
type updateError struct{ cause error }

func (e updateError) Error() string { return "invalid Yjs v1 update: " + e.cause.Error() }

func (e updateError) Unwrap() error { return e.cause }

func (d *decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = &decodeError{d.offset, format, arguments}
	}
	d.offset = len(d.data)
}

// finish returns the first error. Unread bytes are an error too.
func (d *decoder) finish() error {
	if d.offset < len(d.data) {
		d.fail("%d trailing bytes", len(d.data)-d.offset)
	}
	return d.err
}

func (d *decoder) readFixed(byteCount uint64) []byte {
	if byteCount > uint64(len(d.data)-d.offset) {
		d.fail("unexpected end of data")
		return nil
	}
	start := d.offset
	d.offset += int(byteCount)
	return d.data[start:d.offset:d.offset]
}

func (d *decoder) readUint8() byte {
	if data := d.readFixed(1); data != nil {
		return data[0]
	}
	return 0
}

func (d *decoder) readUint() uint64 {
	value, byteCount := binary.Uvarint(d.data[d.offset:])
	if byteCount <= 0 || value > maxSafeInteger {
		d.fail("integer is truncated or above 2^53-1")
		return 0
	}
	d.offset += byteCount
	return value
}

// readElements reads an element count and yields once per element, until an error occurs. Every
// element consumes input, so a false count costs no more than the input's length.
func (d *decoder) readElements(yield func() bool) {
	for remaining := d.readUint(); remaining > 0 && d.err == nil; remaining-- {
		if !yield() {
			return
		}
	}
}

func (d *decoder) readBytes() []byte {
	return d.readFixed(d.readUint())
}

func (d *decoder) readString() []byte {
	text := d.readBytes()
	for rest := text; len(rest) > 0; {
		if !utf8.Valid(d.cutStep(&rest)) {
			d.fail("string is not valid UTF-8")
		}
	}
	return text
}

// cutStep removes and returns about stepBytes of text, and does not divide a valid character.
func (d *decoder) cutStep(text *[]byte) (step []byte) {
	end := len(*text)
	if end > stepBytes {
		d.yield.endStep()
		for end = stepBytes; end > stepBytes-utf8.UTFMax && !utf8.RuneStart((*text)[end]); {
			end--
		}
	}
	step, *text = (*text)[:end], (*text)[end:]
	return step
}

func (d *decoder) checkJSON(text []byte) {
	if !json.Valid(text) {
		d.fail("string is not valid JSON")
	} else if len(text) > 2*maxValueDepth && measureJSONDepth(text) > maxValueDepth {
		d.fail("JSON is nested deeper than %d levels", maxValueDepth)
	}
}

// measureJSONDepth returns the deepest nesting level of a valid JSON text.
func measureJSONDepth(text []byte) (maxDepth int) {
	depth, inString := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			inString = !inString
		case inString:
		case character == '[' || character == '{':
			depth++
			maxDepth = max(maxDepth, depth)
		case character == ']' || character == '}':
			depth--
		}
	}
	return maxDepth
}

// skipAny validates one value of the lib0 "any" encoding and returns its type tag.
func (d *decoder) skipAny(depth int) (tag byte) {
	if depth > maxValueDepth {
		d.fail("value is nested deeper than %d levels", maxValueDepth)
	}
	switch tag = d.readUint8(); tag {
	case tagUndefined, tagNull, tagTrue, tagFalse:
	case tagInteger:
		d.readSignedInteger()
	case tagFloat32:
		d.readFixed(4)
	case tagFloat64, tagBigInteger:
		d.readFixed(8)
	case tagString:
		d.readString()
	case tagBytes:
		d.readBytes()
	case tagArray, tagObject:
		for range d.readElements {
			if tag == tagObject {
				d.readString()
			}
			d.skipAny(depth + 1)
		}
	default:
		d.fail("unknown value tag %d", tag)
	}
	return tag
}

// readSignedInteger reads a varint whose first byte also holds a sign bit.
func (d *decoder) readSignedInteger() int64 {
	const signBit = 0x40
	value, byteCount := binary.Uvarint(d.data[d.offset:])
	if byteCount <= 0 || value>>1 > maxSafeInteger {
		d.fail("signed integer is truncated or above 2^53-1")
		return 0
	}
	d.offset += byteCount
	magnitude := int64(value>>7<<6 | value&(signBit-1))
	if value&signBit != 0 {
		return -magnitude
	}
	return magnitude
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, data []byte) []byte {
	return append(appendUints(buffer, uint64(len(data))), data...)
}
