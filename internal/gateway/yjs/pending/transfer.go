package pending

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
)

const headerLengthBytes = 4

// EncodeTransfer returns the parts of the message that gives another node the entry: the length of its header, that header and the updates.
func (e *Entry) EncodeTransfer() [][]byte {
	header := disk.Encode(encodeHeader(e))
	return slices.Concat([][]byte{binary.BigEndian.AppendUint32(nil, uint32(len(header))), header}, e.Accepted, e.Held)
}

// ParseTransfer validates the concatenated result of EncodeTransfer. The entry refers to data.
func ParseTransfer(data []byte) (*Entry, error) {
	if len(data) < headerLengthBytes || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-headerLengthBytes) {
		return nil, errors.New("the header is truncated")
	}
	header, headerEnd := &wire.PendingUpdates{}, headerLengthBytes+int(binary.BigEndian.Uint32(data))
	if err := header.UnmarshalVT(data[headerLengthBytes:headerEnd]); err != nil {
		return nil, err
	}
	if contentBytes := len(data) - headerEnd; contentBytes != countContentBytes(header) {
		return nil, fmt.Errorf("the updates have %d bytes, and the header announces %d", contentBytes, countContentBytes(header))
	}
	entry, err := decodeEntry(header, data[headerEnd:])
	if err != nil {
		return nil, err
	}
	for _, update := range slices.Concat(entry.Accepted, entry.Held) {
		if _, err := yjs.ParseUpdate(update); err != nil {
			return nil, err
		}
	}
	return entry, nil
}
