// Package yjstest encodes simple Yjs v1 updates for tests, independently of package yjs.
package yjstest

import "encoding/binary"

// Encode concatenates bytes, varints (int), length-prefixed strings and raw byte slices.
func Encode(values ...any) (data []byte) {
	for _, value := range values {
		switch typed := value.(type) {
		case byte:
			data = append(data, typed)
		case int:
			data = binary.AppendUvarint(data, uint64(typed))
		case string:
			data = append(binary.AppendUvarint(data, uint64(len(typed))), typed...)
		default:
			data = append(data, value.([]byte)...)
		}
	}
	return data
}

// EncodeInsertion returns the update in which client types text after its previous character, in
// the root type "text".
func EncodeInsertion(client, clock int, text string) []byte {
	if clock == 0 {
		return Encode(1, 1, client, clock, byte(0x04), 1, "text", text, 0)
	}
	return Encode(1, 1, client, clock, byte(0x84), client, clock-1, text, 0)
}

// EncodeDeletion returns the update that deletes length elements of client, from clock on.
func EncodeDeletion(client, clock, length int) []byte {
	return Encode(0, 1, client, 1, clock, length)
}

// EncodeInsertionAfter returns the update in which client types text after the character of originClient at originClock.
func EncodeInsertionAfter(client, clock int, text string, originClient, originClock int) []byte {
	return Encode(1, 1, client, clock, byte(0x84), originClient, originClock, text, 0)
}

// JoinReplacement returns one update with the insertions of insertion, which deletes nothing, and the deletions of deletion.
func JoinReplacement(insertion, deletion []byte) []byte {
	return Encode(insertion[:len(insertion)-1], deletion[1:])
}

// EncodeClients returns the update in which clientCount clients from firstClient on each type a character after
// that of originClient at originClock.
func EncodeClients(firstClient, clientCount, originClient, originClock int) []byte {
	data := Encode(clientCount)
	for index := range clientCount {
		data = append(data, Encode(1, firstClient+index, 0, byte(0x84), originClient, originClock, "x")...)
	}
	return append(data, 0)
}
