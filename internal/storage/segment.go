package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentNameFormat = "%08d-%08x.wal"
	frameHeaderBytes  = 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// segment is one file of the write-ahead log: a sequence of frames, and then possibly zeros.
//
// A frame holds the records of whole commits. Its little-endian header is their length (8 bytes),
// their CRC-32C (4 bytes), and the CRC-32C of those 12 bytes, whose initial value is the salt plus
// the frame's offset.
type segment struct {
	number uint64
	// salt is random, so that a stored value cannot imitate a frame.
	salt uint32
}

func (s segment) getName() string { return fmt.Sprintf(segmentNameFormat, s.number, s.salt) }

// listSegments returns the segments in directory, oldest first.
func listSegments(fs vfs.FS, directory string) (segments []segment, err error) {
	names, err := fs.List(directory)
	for _, name := range names {
		var s segment
		if _, err := fmt.Sscanf(name, "%d-%x.wal", &s.number, &s.salt); err == nil && s.getName() == name {
			segments = append(segments, s)
		}
	}
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(a.number, b.number) })
	return segments, err
}

// encodeFrameHeader fills in the first frameHeaderBytes of frame.
func (s segment) encodeFrameHeader(frame []byte, offset int) {
	records := frame[frameHeaderBytes:]
	binary.LittleEndian.PutUint64(frame, uint64(len(records)))
	binary.LittleEndian.PutUint32(frame[8:], crc32.Checksum(records, castagnoli))
	binary.LittleEndian.PutUint32(frame[12:], s.computeHeaderChecksum(frame, offset))
}

func (s segment) computeHeaderChecksum(frame []byte, offset int) uint32 {
	return crc32.Update(s.salt+uint32(offset), castagnoli, frame[:12])
}

// decodeFrame returns the records of the frame at offset in data, or nil if no intact frame is there.
func (s segment) decodeFrame(data []byte, offset int) []byte {
	frame := data[offset:]
	if len(frame) < frameHeaderBytes {
		return nil
	}
	length, records := binary.LittleEndian.Uint64(frame), frame[frameHeaderBytes:]
	if length == 0 || length > uint64(len(records)) ||
		binary.LittleEndian.Uint32(frame[12:]) != s.computeHeaderChecksum(frame, offset) ||
		binary.LittleEndian.Uint32(frame[8:]) != crc32.Checksum(records[:length], castagnoli) {
		return nil
	}
	return records[:length]
}

// readMemtable replays the segment up to its first damaged frame.
//
// A frame is written only when the previous one is synced. The damage is therefore a torn write if
// no intact frame follows it, and otherwise corruption.
func (s segment) readMemtable(fs vfs.FS, directory string) (replayedSegment, error) {
	data, err := readFile(fs, fs.PathJoin(directory, s.getName()))
	if err != nil {
		return replayedSegment{}, err
	}
	table, offset := newMemtable(), 0
	for records := s.decodeFrame(data, 0); records != nil; records = s.decodeFrame(data, offset) {
		offset += frameHeaderBytes + len(records)
		for at := table.adoptChunk(records); len(records) > 0; {
			r, rest := decodeRecord(records)
			if r.kind == kindSeal {
				return replayedSegment{s, table, offset, true}, nil
			}
			table.applyStoredRecord(at)
			at, records = at+address(len(records)-len(rest)), rest
		}
	}
	for laterOffset := offset + 1; laterOffset < len(data); laterOffset++ {
		if s.decodeFrame(data, laterOffset) != nil {
			return replayedSegment{}, fmt.Errorf("%w in %s at offset %d", ErrCorrupt, s.getName(), offset)
		}
	}
	return replayedSegment{s, table, offset, false}, nil
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}
