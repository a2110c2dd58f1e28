package geography

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// row is a non-blank CSV record with trimmed cells and without trailing empty cells.
type row struct {
	line  int
	cells []string
}

// getCell returns the cell in the given column, or "" if the row is shorter.
func (r row) getCell(column int) string {
	if column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

// parseTable reads CSV as spreadsheets and editors save it: with a byte order mark, any line
// ending, blank lines, comment lines, and commas, semicolons or tabs. It returns at least one row.
func parseTable(content []byte) ([]row, error) {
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
	var rows []row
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
			rows = append(rows, row{line, cells})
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

var numberNormalizer = strings.NewReplacer(",", ".", "\u2212", "-")

// parseNumber parses a finite number with a decimal point or a decimal comma.
func parseNumber(name, cell string) (float64, error) {
	number, err := strconv.ParseFloat(numberNormalizer.Replace(cell), 64)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, fmt.Errorf("%s %q is not a finite number", name, cell)
	}
	return number, nil
}
