// Package table reads the CSV files that people write.
package table

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Row is a non-blank CSV record with trimmed cells and without trailing empty cells.
type Row struct {
	Line  int
	Cells []string
}

// GetCell returns the cell in the given column, or "" if the row is shorter.
func (r Row) GetCell(column int) string {
	if column >= len(r.Cells) {
		return ""
	}
	return r.Cells[column]
}

// Parse reads CSV as spreadsheets and editors save it: with a byte order mark, any line
// ending, blank lines, comment lines, and commas, semicolons or tabs. It returns at least one row.
func Parse(content []byte) ([]Row, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil || !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0 {
		return nil, errors.New("the file is not UTF-8 or UTF-16 text; save it as CSV in UTF-8")
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	if strings.HasPrefix(text, "sep=") {
		text = "#" + text
	}
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = detectDelimiter(text)
	reader.Comment = '#'
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = reader.Comma != '\t'
	var rows []Row
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		cells = trimCells(cells)
		if len(cells) > 0 {
			line, _ := reader.FieldPos(0)
			rows = append(rows, Row{line, cells})
		}
	}
	if len(rows) == 0 {
		return nil, errors.New("the file is empty")
	}
	return rows, nil
}

func trimCells(cells []string) []string {
	length := 0
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
		if cells[index] != "" {
			length = index + 1
		}
	}
	return cells[:length]
}

// detectDelimiter returns the first delimiter outside comment lines.
func detectDelimiter(text string) rune {
	for line := range strings.Lines(text) {
		if index := strings.IndexAny(line, ",;\t"); index >= 0 && line[0] != '#' && strings.TrimSpace(line) != "" {
			return rune(line[index])
		}
	}
	return ','
}
