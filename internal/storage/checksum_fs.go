package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableExtension = ".sst"
	// unknownOffset is the offset of a blockError that concerns a whole table.
	unknownOffset = -1
)

var errChecksumMismatch = errors.New("checksum mismatch")

// blockError is a failed read of one block of a table.
type blockError struct {
	path   string
	offset int64
	cause  error
}

func (e *blockError) Error() string {
	if e.offset == unknownOffset {
		return fmt.Sprintf("table %s: %v", e.path, e.cause)
	}
	return fmt.Sprintf("block at offset %d of %s: %v", e.offset, e.path, e.cause)
}

// findBlockError returns the damage that caused err, or nil if err has another cause.
func findBlockError(err error) (damage *blockError) {
	if errors.As(err, &damage) {
		return damage
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return &blockError{info.Path, unknownOffset, info.Details}
	}
	return nil
}

// checksumFS verifies each block of a table before Pebble does, and turns a mismatch or a read error into
// a blockError. Pebble's own error does not locate the block, and before Pebble returns it, it computes
// the checksum up to 327,680 times in search of a flipped bit, which takes seconds for a large value.
type checksumFS struct {
	vfs.FS
	errorCount atomic.Uint64
	// overwriteMutex is held while a block is overwritten, and overwriteCount rises before it is released.
	overwriteMutex sync.Mutex
	overwriteCount atomic.Uint64
	// retained maps a blockID to its data, or is nil.
	retained atomic.Pointer[sync.Map]
}

type blockID struct {
	path   string
	offset int64
	length int
}

// retainBlocks keeps the blocks that are read until release, so that no second read of one can fail.
func (f *checksumFS) retainBlocks() (release func()) {
	f.retained.Store(&sync.Map{})
	return func() { f.retained.Store(nil) }
}

// overwriteBlock replaces the block at offset of a table that other goroutines may be reading.
func (f *checksumFS) overwriteBlock(table vfs.File, offset int64, block []byte) error {
	f.overwriteMutex.Lock()
	defer f.overwriteMutex.Unlock()
	defer f.overwriteCount.Add(1)
	_, err := table.WriteAt(block, offset)
	return err
}

// countFinishedOverwrites waits for a running overwrite.
func (f *checksumFS) countFinishedOverwrites() uint64 {
	f.overwriteMutex.Lock()
	defer f.overwriteMutex.Unlock()
	return f.overwriteCount.Load()
}

func (f *checksumFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, tableExtension) {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &checksumFile{File: file, fs: f, path: path, size: info.Size()}, nil
}

func (f *checksumFS) Unwrap() vfs.FS { return f.FS }

type checksumFile struct {
	vfs.File
	fs   *checksumFS
	path string
	size int64
}

// readBlock relies on Pebble reading either one whole block of a local table, or the footer at its end.
func (f *checksumFile) readBlock(data []byte, offset int64) (int, error) {
	overwriteCount := f.fs.overwriteCount.Load()
	byteCount, err := f.File.ReadAt(data, offset)
	if isFooter := offset+int64(len(data)) == f.size; err == nil && !isFooter && !hasValidChecksum(data) {
		if f.fs.countFinishedOverwrites() != overwriteCount {
			return f.readBlock(data, offset)
		}
		err = errChecksumMismatch
	}
	return byteCount, err
}

// ReadAt returns a blockError only if two reads fail. It counts one error even if the second succeeds.
func (f *checksumFile) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.readBlock(data, offset)
	if err != nil {
		f.fs.errorCount.Add(1)
		byteCount, err = f.readBlock(data, offset)
	}
	if retained, id := f.fs.retained.Load(), (blockID{f.path, offset, len(data)}); retained != nil {
		if err == nil {
			retained.Store(id, bytes.Clone(data))
		} else if earlier, found := retained.Load(id); found {
			block, _ := earlier.([]byte)
			return copy(data, block), nil
		}
	}
	if err != nil {
		return 0, &blockError{f.path, offset, err}
	}
	return byteCount, nil
}

func hasValidChecksum(block []byte) bool {
	length := len(block) - crc32.Size
	return computeBlockChecksum(block[:length]) == binary.LittleEndian.Uint32(block[length:])
}

// computeBlockChecksum returns the masked CRC-32C that ends a block in the table format of LevelDB and Pebble.
func computeBlockChecksum(data []byte) uint32 {
	const maskRotation, maskDelta = -15, 0xa282ead8
	return bits.RotateLeft32(crc32.Checksum(data, castagnoli), maskRotation) + maskDelta
}
