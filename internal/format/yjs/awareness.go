package yjs

import (
	"bytes"
	"fmt"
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
func ParseAwareness(data []byte, maxEntries int) (entries []AwarenessEntry, err error) {
	d := decoder{data: data}
	for range d.readElements {
		if len(entries) == maxEntries {
			d.fail("more than %d entries", maxEntries)
		}
		entry := AwarenessEntry{d.readUint(), d.readUint(), d.readString()}
		d.checkJSON(entry.State)
		if bytes.Equal(bytes.TrimSpace(entry.State), nullState) {
			entry.State = nil
		}
		entries = append(entries, entry)
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("invalid awareness update: %w", err)
	}
	return entries, nil
}

// EncodeAwareness returns the awareness update that holds entries.
func EncodeAwareness(entries []AwarenessEntry) []byte {
	buffer := appendUints(nil, uint64(len(entries)))
	for _, entry := range entries {
		if entry.State == nil {
			entry.State = nullState
		}
		buffer = appendBytes(appendUints(buffer, entry.Client, entry.Clock), entry.State)
	}
	return buffer
}
