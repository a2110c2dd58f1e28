// Package archive reads and writes backup files.
//
// A file is the line "bivane backup 1", and then records. Each record is its length, an encoded
// Record, and a CRC-32C of all records so far, so that a missing or moved record is detected too.
// The length has 8 bytes and the checksum 4, both big-endian. The last record is a Summary.
package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
)

const (
	magicPrefix = "bivane backup "
	magicLine   = magicPrefix + "1\n"
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Writer writes one backup file.
type Writer struct {
	output   *bufio.Writer
	checksum uint32
}

// NewWriter starts a file.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{output: bufio.NewWriterSize(output, 1<<20)}
	_, _ = w.output.WriteString(magicLine) // A bufio.Writer returns its first error from every later call.
	return w
}

// WriteDocument adds a document.
func (w *Writer) WriteDocument(document *Document) error {
	if document.Residency != "" {
		return w.writeRecord(&Record{Body: &Record_LabelledDocument{LabelledDocument: document}})
	}
	return w.writeRecord(&Record{Body: &Record_Document{Document: document}})
}

// Finish ends the file with summary.
func (w *Writer) Finish(summary *Summary) error {
	return errors.Join(w.writeRecord(&Record{Body: &Record_Summary{Summary: summary}}), w.output.Flush())
}

func (w *Writer) writeRecord(record *Record) error {
	encoded, err := record.MarshalVT()
	if err != nil {
		return err
	}
	w.checksum = crc32.Update(w.checksum, crcTable, encoded)
	_ = binary.Write(w.output, binary.BigEndian, uint64(len(encoded)))
	_, _ = w.output.Write(encoded)
	return binary.Write(w.output, binary.BigEndian, w.checksum)
}

// Scan passes each document of a file to visit, and returns the summary if the whole file is intact.
func Scan(file io.Reader, visit func(*Document) error) (*Summary, error) {
	input := bufio.NewReaderSize(file, 1<<20)
	switch line, err := input.ReadSlice('\n'); {
	case string(line) == magicLine:
	case strings.HasPrefix(string(line), magicPrefix):
		return nil, fmt.Errorf("the backup has format %.10q, and this version reads only format 1",
			bytes.TrimSpace(line[len(magicPrefix):]))
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull):
		return nil, err
	default:
		return nil, errors.New("the file is not a Bivane backup")
	}
	var checksum uint32
	for index := 0; ; index++ {
		record, err := readRecord(input, &checksum)
		if err != nil {
			return nil, fmt.Errorf("the backup is truncated or corrupt at record %d: %w", index, err)
		}
		if summary := record.GetSummary(); summary != nil {
			if _, err := input.ReadByte(); !errors.Is(err, io.EOF) {
				return nil, errors.Join(errors.New("the backup has data after its summary"), err)
			}
			return summary, nil
		}
		if err := visit(cmp.Or(record.GetDocument(), record.GetLabelledDocument())); err != nil {
			return nil, err
		}
	}
}

func readRecord(input io.Reader, checksum *uint32) (*Record, error) {
	var size uint64
	var expectedChecksum uint32
	if err := binary.Read(input, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(input, int64(size))) // A corrupt size allocates no more than the file has.
	if err := errors.Join(err, binary.Read(input, binary.BigEndian, &expectedChecksum)); err != nil {
		return nil, err
	}
	*checksum = crc32.Update(*checksum, crcTable, encoded)
	if *checksum != expectedChecksum {
		return nil, errors.New("checksum mismatch")
	}
	record := &Record{}
	if err := record.UnmarshalVT(encoded); err != nil || record.Body == nil {
		return nil, errors.Join(errors.New("the record is malformed"), err)
	}
	return record, nil
}
