package yjs

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/maphash"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// valueHash is equal for all encodings of one JavaScript value. Encoders differ in the order of an object's
// keys, in the representation of numbers, and in JSON's escapes. Unlike a decoded value, it needs little memory.
type valueHash uint64

// valueSeed is random, so that a client cannot choose different values with one hash.
var valueSeed = maphash.MakeSeed()

func hashTagged(tag byte, first, second valueHash) valueHash {
	return valueHash(maphash.Comparable(valueSeed, [...]valueHash{valueHash(tag), first, second}))
}

// hashConstant returns the hash of undefined, null, true or false, or of an empty array.
func hashConstant(tag byte) valueHash {
	return hashTagged(tag, 0, 0)
}

func hashBytes(tag byte, data []byte) valueHash {
	return hashTagged(tag, valueHash(maphash.Bytes(valueSeed, data)), 0)
}

// hashNumber ignores the payload of NaN, and the sign of zero, which yrs and JSON.stringify drop.
func hashNumber(number float64) valueHash {
	if math.IsNaN(number) {
		number = math.NaN()
	} else if number == 0 {
		number = 0
	}
	return hashTagged(tagFloat64, valueHash(math.Float64bits(number)), 0)
}

// hashObject takes the hash of each field's value by the hash of its key.
func hashObject(fields map[valueHash]valueHash) valueHash {
	var sum valueHash
	for key, value := range fields {
		sum += hashTagged(tagObject, key, value)
	}
	return hashTagged(tagObject, sum, 0)
}

func hashString(text string) valueHash {
	return hashBytes(tagString, []byte(text))
}

// hashAny reads one valid value of the lib0 "any" encoding.
func (d *decoder) hashAny() valueHash {
	switch tag := d.readUint8(); tag {
	case tagInteger:
		return hashNumber(float64(d.readSignedInteger()))
	case tagFloat32:
		return hashNumber(float64(math.Float32frombits(binary.BigEndian.Uint32(d.readFixed(4)))))
	case tagFloat64:
		return hashNumber(math.Float64frombits(binary.BigEndian.Uint64(d.readFixed(8))))
	case tagBigInteger:
		// yrs encodes a small bigint as a number.
		number := int64(binary.BigEndian.Uint64(d.readFixed(8)))
		if number >= -maxSafeInteger-1 && number <= maxSafeInteger+1 {
			return hashNumber(float64(number))
		}
		return hashTagged(tag, valueHash(number), 0)
	case tagString, tagBytes:
		return hashBytes(tag, d.readBytes())
	case tagArray:
		hash := hashConstant(tag)
		for range d.readElements {
			hash = hashTagged(tag, hash, d.hashAny())
		}
		return hash
	case tagObject:
		return hashObject(d.hashFields())
	default:
		return hashConstant(tag)
	}
}

// hashFields reads an object after its tag. As in lib0, the last of equal keys wins, and "__proto__" is lost.
func (d *decoder) hashFields() map[valueHash]valueHash {
	fields := map[valueHash]valueHash{}
	for range d.readElements {
		key := hashBytes(tagString, d.readBytes())
		fields[key] = d.hashAny()
	}
	delete(fields, hashString("__proto__"))
	return fields
}

type jsonTokens struct {
	*json.Decoder
	source []byte
}

// hashJSON reads one string that is valid JSON or "undefined".
func (d *decoder) hashJSON() valueHash {
	source := d.readBytes()
	tokens := jsonTokens{json.NewDecoder(bytes.NewReader(source)), source}
	tokens.UseNumber()
	return hashJSONValue(tokens)
}

func hashJSONValue(tokens jsonTokens) valueHash {
	start := tokens.InputOffset()
	token, err := tokens.Token()
	if err != nil {
		return hashConstant(tagUndefined)
	}
	switch value := token.(type) {
	case json.Delim:
		hash := hashJSONElements(tokens, value)
		_, _ = tokens.Token() // Valid JSON has the closing delimiter.
		return hash
	case string:
		return hashJSONString(value, tokens.source[start:tokens.InputOffset()])
	case json.Number:
		// JSON.stringify writes null for a number that has overflowed.
		if number, err := value.Float64(); err == nil {
			return hashNumber(number)
		}
	case bool:
		if value {
			return hashConstant(tagTrue)
		}
		return hashConstant(tagFalse)
	}
	return hashConstant(tagNull)
}

// hashJSONString also hashes what each U+FFFD of value was in the valid literal: itself, or an unpaired surrogate.
func hashJSONString(value string, literal []byte) valueHash {
	hash := hashString(value)
	if !strings.ContainsRune(value, utf8.RuneError) {
		return hash
	}
	for len(literal) > 0 {
		character, rest := cutJSONCharacter(literal)
		if next, restAfterPair := cutJSONCharacter(rest); utf16.DecodeRune(character, next) != utf8.RuneError {
			rest = restAfterPair
		} else if character == utf8.RuneError || utf16.IsSurrogate(character) {
			hash = hashTagged(tagString, hash, valueHash(character))
		}
		literal = rest
	}
	return hash
}

// cutJSONCharacter removes the first character or escape of literal. An escape without digits yields a backslash.
func cutJSONCharacter(literal []byte) (character rune, rest []byte) {
	character, size := utf8.DecodeRune(literal)
	switch {
	case character != '\\':
		return character, literal[size:]
	case literal[1] != 'u':
		return character, literal[2:]
	}
	codeUnit, _ := strconv.ParseUint(string(literal[2:6]), 16, 16) // Valid JSON has four hexadecimal digits.
	return rune(codeUnit), literal[6:]
}

func hashJSONElements(tokens jsonTokens, opening json.Delim) valueHash {
	if opening == '[' {
		hash := hashConstant(tagArray)
		for tokens.More() {
			hash = hashTagged(tagArray, hash, hashJSONValue(tokens))
		}
		return hash
	}
	fields := map[valueHash]valueHash{}
	for tokens.More() {
		key := hashJSONValue(tokens)
		fields[key] = hashJSONValue(tokens)
	}
	return hashObject(fields)
}
