package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// patchFileName holds replacements for blocks of tables while they are written. A block that a power loss
// has torn also holds other documents, so the next start writes it again.
//
// The file is records and their CRC-32C. A record's key is a block's offset (8 bytes, little-endian) and
// the name of its table, and its value is the new block.
const patchFileName = "BIVANE_PATCH"

const patchOffsetBytes = 8

func appendPatch(patches []byte, tableName string, offset uint64, replacement []byte) []byte {
	return appendRecord(patches, record{kindSet, append(binary.LittleEndian.AppendUint64(nil, offset), tableName...), replacement})
}

// patcher replaces blocks of the tables in directory.
type patcher struct {
	fs        *checksumFS
	directory string
}

// applyPatches durably writes the blocks of patches.
func (p patcher) applyPatches(patches []byte) error {
	path := p.fs.PathJoin(p.directory, patchFileName)
	if err := replaceFile(p.fs, path, binary.LittleEndian.AppendUint32(patches, crc32.Checksum(patches, castagnoli))); err != nil {
		return err
	}
	return p.finishPatches()
}

// finishPatches writes the blocks of the patch file, if there is one, and deletes it. It ignores a damaged
// file, because the checksum of a torn block then quarantines that block.
func (p patcher) finishPatches() error {
	path := p.fs.PathJoin(p.directory, patchFileName)
	data, err := readFile(p.fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if end := len(data) - crc32.Size; end > 0 && crc32.Checksum(data[:end], castagnoli) == binary.LittleEndian.Uint32(data[end:]) {
		for patches := data[:end]; len(patches) > 0 && err == nil; {
			patches, err = p.patchFirstTable(patches)
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(p.fs.Remove(path), syncDirectory(p.fs, p.directory))
}

// patchFirstTable writes the leading patches that belong to one table, and returns the others.
func (p patcher) patchFirstTable(patches []byte) (remaining []byte, err error) {
	var blocks []record
	first, _ := decodeRecord(patches)
	for remaining = patches; len(remaining) > 0; {
		next, rest := decodeRecord(remaining)
		if !bytes.Equal(next.key[patchOffsetBytes:], first.key[patchOffsetBytes:]) {
			break
		}
		blocks, remaining = append(blocks, next), rest
	}
	path := p.fs.PathJoin(p.directory, string(first.key[patchOffsetBytes:]))
	file, err := p.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		// A compaction had deleted the table, and opening it has created the file.
		return remaining, p.fs.Remove(path)
	}
	for _, patched := range blocks {
		err = errors.Join(err, p.fs.overwriteBlock(file, int64(binary.LittleEndian.Uint64(patched.key)), patched.value))
	}
	return remaining, errors.Join(err, file.SyncData())
}
