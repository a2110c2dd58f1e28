package object

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// FirstLogIndex is that of a group's first entry. A segment that starts there needs no base.
const FirstLogIndex = 2

// An object is magicLine and one Zstandard frame, with a checksum, of a wire.ArchiveObject.
const magicLine = "bivane archive 1\n"

// The options are valid, so the constructors do not fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(host.MaxFrameBytes))
		return decoder
	})
)

// Encode returns the stored form of content.
func Encode(content *wire.ArchiveObject) []byte {
	return getEncoder().EncodeAll(disk.Encode(content), []byte(magicLine))
}

// Decode parses and verifies a stored object.
func Decode(data []byte) (*wire.ArchiveObject, error) {
	frame, hasMagic := bytes.CutPrefix(data, []byte(magicLine))
	if !hasMagic || len(frame) == 0 {
		return nil, errors.New("it is not an object of archive format 1")
	}
	encoded, err := getDecoder().DecodeAll(frame, nil)
	if err != nil {
		return nil, err
	}
	content := &wire.ArchiveObject{}
	return content, content.UnmarshalVT(encoded)
}

// DescribeSegment returns name with the seqs and times of entries, unless there are none.
func DescribeSegment(name *wire.ObjectName, entries []*wire.Entry) (*wire.ObjectName, error) {
	name = name.CloneVT()
	for index, entry := range entries {
		command := &wire.DocumentCommand{}
		if err := command.UnmarshalVT(entry.Data); err != nil {
			return nil, fmt.Errorf("log entry %d is malformed: %w", entry.Index, err)
		}
		if index == 0 {
			name.PreviousSeq, name.TimeMs = command.PreviousSeq, 0
		}
		name.LastSeq, name.TimeMs = command.PreviousSeq+uint64(len(command.Edits)), max(name.TimeMs, document.GetCommandTime(command))
		name.SnapshotSeq = max(name.SnapshotSeq, command.Snapshot.GetSeq())
		if count := len(command.Edits); count > 0 {
			name.EditTimeMs = command.Edits[count-1].TimeMs
		}
	}
	return name, nil
}
