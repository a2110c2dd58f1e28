package room

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/bivane/fabric/internal/gateway/capacity"
)

// A file of unstored updates has one record for each connection, and then the CRC-32 of all records. A record is a
// recordPrefix, the gob encoding of an UnstoredUpdates without its updates, the accepted updates and the held ones.
// Each update follows its length.
const updateLengthBytes = 4

// ErrDamagedFile reports content that a later read cannot recover.
var ErrDamagedFile = errors.New("the file has an incorrect checksum or length")

type recordPrefix struct {
	HeaderBytes, AcceptedBytes, HeldBytes int64
	// MemoryBytes is at least computeHeldBytes of the updates.
	MemoryBytes int64
}

// Record is the unstored updates of one connection: an *UnstoredUpdates, or a FileRecord.
type Record interface {
	writeRecord(output io.Writer) error
}

// FileRecord locates a Record in an open file. accepted and held start at the first update that is not stored yet.
type FileRecord struct {
	header, accepted, held fileRange
	memoryBytes            int64
}

type fileRange struct {
	file              io.ReaderAt
	offset, sizeBytes int64
}

func (r fileRange) newReader() io.Reader { return io.NewSectionReader(r.file, r.offset, r.sizeBytes) }

func (r fileRange) splitAt(sizeBytes int64) (first, rest fileRange) {
	return fileRange{r.file, r.offset, sizeBytes}, fileRange{r.file, r.offset + sizeBytes, r.sizeBytes - sizeBytes}
}

// WriteRecords writes the input of ReadRecords. records must not be empty.
func WriteRecords(file io.Writer, records []Record) error {
	checksum := crc32.NewIEEE()
	output := bufio.NewWriterSize(io.MultiWriter(file, checksum), 64<<10)
	for _, record := range records {
		if err := record.writeRecord(output); err != nil {
			return err
		}
	}
	if err := output.Flush(); err != nil {
		return err
	}
	return binary.Write(file, binary.BigEndian, checksum.Sum32())
}

func (u *UnstoredUpdates) writeRecord(output io.Writer) error {
	var header bytes.Buffer
	fields := *u
	fields.Accepted, fields.Held = nil, nil
	if err := gob.NewEncoder(&header).Encode(fields); err != nil {
		return err
	}
	updates := slices.Concat(u.Accepted, u.Held)
	prefix := recordPrefix{int64(header.Len()), computeFileBytes(u.Accepted), computeFileBytes(u.Held), int64(computeHeldBytes(updates...))}
	var spilled fileRange
	if u.spilled != nil {
		spilled = u.spilled.content
		prefix.HeldBytes += spilled.sizeBytes
		prefix.MemoryBytes += int64(u.spilled.memoryBytes)
	}
	if err := writeWithPrefix(output, prefix, &header); err != nil {
		return err
	}
	if err := writeUpdates(output, updates); err != nil || u.spilled == nil {
		return err
	}
	_, err := io.Copy(output, spilled.newReader())
	return err
}

func computeFileBytes(updates [][]byte) int64 {
	return int64(sumLengths(updates) + len(updates)*updateLengthBytes)
}

func writeUpdates(output io.Writer, updates [][]byte) error {
	for _, data := range updates {
		if err := writeWithPrefix(output, uint32(len(data)), bytes.NewReader(data)); err != nil {
			return err
		}
	}
	return nil
}

func (r FileRecord) writeRecord(output io.Writer) error {
	prefix := recordPrefix{r.header.sizeBytes, r.accepted.sizeBytes, r.held.sizeBytes, r.memoryBytes}
	return writeWithPrefix(output, prefix, io.MultiReader(r.header.newReader(), r.accepted.newReader(), r.held.newReader()))
}

func writeWithPrefix(output io.Writer, prefix any, content io.Reader) error {
	if err := binary.Write(output, binary.BigEndian, prefix); err != nil {
		return err
	}
	_, err := io.Copy(output, content)
	return err
}

// ReadRecords verifies the checksum of the whole file, and keeps no update in memory. The result reads from file.
func ReadRecords(file io.ReaderAt, sizeBytes int64) (records []FileRecord, err error) {
	rest, trailer := fileRange{file, 0, sizeBytes}.splitAt(max(0, sizeBytes-crc32.Size))
	if rest.sizeBytes == 0 {
		return nil, ErrDamagedFile
	}
	checksum := crc32.NewIEEE()
	if _, err := io.Copy(checksum, rest.newReader()); err != nil {
		return nil, err
	}
	var expected uint32
	if err := binary.Read(trailer.newReader(), binary.BigEndian, &expected); err != nil {
		return nil, err
	}
	if expected != checksum.Sum32() {
		return nil, ErrDamagedFile
	}
	for rest.sizeBytes > 0 {
		var record FileRecord
		if record, rest, err = rest.readRecord(); err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// readRecord locates the first record of r.
func (r fileRange) readRecord() (record FileRecord, rest fileRange, err error) {
	var prefix recordPrefix
	if err := binary.Read(r.newReader(), binary.BigEndian, &prefix); err != nil {
		return record, r, err
	}
	record.memoryBytes = prefix.MemoryBytes
	_, rest = r.splitAt(int64(binary.Size(prefix)))
	record.header, rest = rest.splitAt(prefix.HeaderBytes)
	record.accepted, rest = rest.splitAt(prefix.AcceptedBytes)
	record.held, rest = rest.splitAt(prefix.HeldBytes)
	return record, rest, nil
}

func (r FileRecord) readHeader() (header UnstoredUpdates, err error) {
	err = gob.NewDecoder(r.header.newReader()).Decode(&header)
	return header, err
}

// readBatch passes the first updates of r to handle. Apart from the largest one, they need at most limitBytes of memory.
func (r fileRange) readBatch(limitBytes int64, handle func(data []byte) error) (rest fileRange, err error) {
	input := bufio.NewReader(r.newReader())
	var totalBytes, largestBytes int64
	for rest = r; rest.sizeBytes > 0; {
		var length uint32
		if err := binary.Read(input, binary.BigEndian, &length); err != nil {
			return r, err
		}
		sizeBytes := int64(length)
		totalBytes, largestBytes = totalBytes+sizeBytes+capacity.OperationBytes, max(largestBytes, sizeBytes+capacity.OperationBytes)
		if totalBytes-largestBytes > limitBytes {
			break
		}
		if _, rest = rest.splitAt(updateLengthBytes + sizeBytes); rest.sizeBytes < 0 {
			return r, ErrDamagedFile
		}
		data := make([]byte, length)
		if _, err := io.ReadFull(input, data); err != nil {
			return r, err
		}
		if err := handle(data); err != nil {
			return r, err
		}
	}
	return rest, nil
}
