package pending

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
)

// This is the format of the file YJS_UPDATES of release 0.3.0. It has one record for each entry, and then the CRC-32
// of all records. A record is a recordPrefix, the gob encoding of a recordHeader, the accepted updates and the held
// ones. Each update follows its length.
const updateLengthBytes = 4

// ErrDamagedFile reports content that a later read cannot recover.
var ErrDamagedFile = errors.New("the file has an incorrect checksum or length")

type recordPrefix struct {
	HeaderBytes, AcceptedBytes, HeldBytes int64
	// MemoryBytes is what release 0.3.0 reserves for the updates.
	MemoryBytes int64
}

// recordHeader must keep the names and types of its fields.
type recordHeader struct {
	DocumentID, Subject string
	IsBot, KeepsDeleted bool
	HistoryID           uint64
	ClosedAt            time.Time
	Claimed             yjs.StateVector
	IsOrdered           bool
	Residency           string
}

// WriteFile writes the snapshot's entries as the input of ReadFile.
func (s Snapshot) WriteFile(ctx context.Context, file io.Writer) error {
	checksum := crc32.NewIEEE()
	output := bufio.NewWriterSize(io.MultiWriter(file, checksum), 64<<10)
	if err := s.VisitEntries(ctx, func(entry *Entry) error { return writeRecord(output, entry) }); err != nil {
		return err
	}
	if err := output.Flush(); err != nil {
		return err
	}
	return binary.Write(file, binary.BigEndian, checksum.Sum32())
}

func writeRecord(output io.Writer, e *Entry) error {
	var header bytes.Buffer
	fields := recordHeader{e.DocumentID, e.Subject, e.IsBot, e.KeepsDeleted, e.HistoryID, e.ClosedAt, e.Claimed, e.IsOrdered, e.Residency}
	if err := gob.NewEncoder(&header).Encode(fields); err != nil {
		return err
	}
	updates := slices.Concat(e.Accepted, e.Held)
	prefix := recordPrefix{
		int64(header.Len()), countFileBytes(e.Accepted), countFileBytes(e.Held), int64(e.CountBytes() + len(updates)*capacity.OperationBytes),
	}
	err := writeWithPrefix(output, prefix, header.Bytes())
	for index := 0; err == nil && index < len(updates); index++ {
		err = writeWithPrefix(output, uint32(len(updates[index])), updates[index])
	}
	return err
}

func countFileBytes(updates [][]byte) (sizeBytes int64) {
	for _, data := range updates {
		sizeBytes += int64(updateLengthBytes + len(data))
	}
	return sizeBytes
}

func writeWithPrefix(output io.Writer, prefix any, content []byte) error {
	if err := binary.Write(output, binary.BigEndian, prefix); err != nil {
		return err
	}
	_, err := output.Write(content)
	return err
}

// ReadFile verifies the checksum of the whole file, and then visits one entry at a time.
func ReadFile(file io.ReaderAt, sizeBytes int64, visit func(*Entry)) error {
	recordBytes := sizeBytes - crc32.Size
	if recordBytes < 0 {
		return ErrDamagedFile
	}
	checksum := crc32.NewIEEE()
	if _, err := io.Copy(checksum, io.NewSectionReader(file, 0, recordBytes)); err != nil {
		return err
	}
	var expected uint32
	if err := binary.Read(io.NewSectionReader(file, recordBytes, crc32.Size), binary.BigEndian, &expected); err != nil {
		return err
	}
	if expected != checksum.Sum32() {
		return ErrDamagedFile
	}
	input := bufio.NewReader(io.NewSectionReader(file, 0, recordBytes))
	for {
		var prefix recordPrefix
		if err := binary.Read(input, binary.BigEndian, &prefix); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		entry, err := readRecord(input, prefix)
		if err != nil {
			return err
		}
		visit(entry)
	}
}

func readRecord(input io.Reader, prefix recordPrefix) (*Entry, error) {
	record := make([]byte, prefix.HeaderBytes+prefix.AcceptedBytes+prefix.HeldBytes)
	if _, err := io.ReadFull(input, record); err != nil {
		return nil, err
	}
	var h recordHeader
	if err := gob.NewDecoder(bytes.NewReader(record[:prefix.HeaderBytes])).Decode(&h); err != nil {
		return nil, err
	}
	updates := record[prefix.HeaderBytes:]
	return &Entry{
		DocumentID: h.DocumentID, Subject: h.Subject, IsBot: h.IsBot, KeepsDeleted: h.KeepsDeleted, HistoryID: h.HistoryID,
		ClosedAt: h.ClosedAt, Accepted: splitUpdates(updates[:prefix.AcceptedBytes]),
		Backlog: Backlog{Claimed: h.Claimed, IsOrdered: h.IsOrdered, Held: splitUpdates(updates[prefix.AcceptedBytes:])}, Residency: h.Residency,
	}, nil
}

func splitUpdates(content []byte) (updates [][]byte) {
	for len(content) > 0 {
		end := updateLengthBytes + int(binary.BigEndian.Uint32(content))
		updates, content = append(updates, content[updateLengthBytes:end:end]), content[end:]
	}
	return updates
}
