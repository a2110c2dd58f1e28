package object

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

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

// Encode returns the stored form of content, which is valid only at key.
func Encode(key string, content *wire.ArchiveObject) []byte {
	// Concatenated messages decode as one.
	return getEncoder().EncodeAll(append(disk.Encode(content), disk.Encode(&wire.ArchiveObject{Key: key})...), []byte(magicLine))
}

// Decode parses and verifies the object that is stored at key.
func Decode(key string, data []byte) (*wire.ArchiveObject, error) {
	frame, hasMagic := bytes.CutPrefix(data, []byte(magicLine))
	if !hasMagic || len(frame) == 0 {
		return nil, errors.New("it is not an object of archive format 1")
	}
	encoded, err := getDecoder().DecodeAll(frame, nil)
	if err != nil {
		return nil, err
	}
	content := &wire.ArchiveObject{}
	if err := content.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if content.Key != "" && content.Key != key {
		return nil, fmt.Errorf("it was written for the key %q", content.Key)
	}
	return content, nil
}
