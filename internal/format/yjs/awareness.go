package yjs

import (
	"bytes"
	"fmt"
	"unicode/utf8"
)

var nullState = []byte("null")

// AwarenessEntry is the ephemeral state of one Yjs client.
type AwarenessEntry struct {
	Client uint64
	// Clock rises with each state of the client.
	Clock uint64
	// State is JSON, or nil if the client has left.
	State []byte
}

// ParseAwareness validates an awareness update of at most maxEntries. The states refer to data.
func ParseAwareness(data []byte, maxEntries int) ([]AwarenessEntry, error) {
	return FilterAwareness(data, maxEntries, func(AwarenessEntry) bool { return true })
}

// FilterAwareness is ParseAwareness, but validates and returns only the entries for which isNeeded is true.
func FilterAwareness(data []byte, maxEntries int, isNeeded func(AwarenessEntry) bool) (entries []AwarenessEntry, err error) {
	d, entryCount := decoder{data: data}, 0
	for range d.readElements {
		if entryCount++; entryCount > maxEntries {
			d.fail("more than %d entries", maxEntries)
		}
		entry := AwarenessEntry{d.readUint(), d.readUint(), d.readBytes()}
		state := entry.State
		if bytes.Equal(bytes.TrimSpace(state), nullState) {
			entry.State = nil
		}
		if d.err == nil && isNeeded(entry) {
			if !utf8.Valid(state) {
				d.fail("string is not valid UTF-8")
			}
			d.checkJSON(state)
			entries = append(entries, entry)
		}
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("invalid awareness update: %w", err)
	}
	return entries, nil
}

// EncodeAwareness returns the awareness update that holds entries.
func EncodeAwareness(entries []AwarenessEntry) []byte {
	const headerBytes = 12
	sizeBytes := 1
	for _, entry := range entries {
		sizeBytes += headerBytes + len(entry.State)
	}
	return AppendAwarenessEntries(appendUints(make([]byte, 0, sizeBytes), uint64(len(entries))), entries)
}

// AppendAwarenessEntries appends entries without their count, which precedes them as a varint in an update.
func AppendAwarenessEntries(buffer []byte, entries []AwarenessEntry) []byte {
	for _, entry := range entries {
		if entry.State == nil {
			entry.State = nullState
		}
		buffer = appendBytes(appendUints(buffer, entry.Client, entry.Clock), entry.State)
	}
	return buffer
}
