package httpapi

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/download"
	"github.com/bivane/fabric/internal/gateway/pagememo"
)

const chunkBytes = 64 << 10

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, chunkBytes) }}

// pageBody is the JSON of a page that was read from the seq after. It is written without encoding/json,
// which would hold a second copy of a 128 MiB snapshot. Write errors mean that the client has disconnected,
// and are ignored.
type pageBody struct {
	page  *wire.Page
	after uint64
	// detached, unless it is nil, has the data of the page's snapshot.
	detached *download.Snapshot
}

// visitParts passes on the body in order: the runs of the page, and the text around them.
func (b pageBody) visitParts(visitText func(string), visitRun func(pagememo.Run)) {
	page := b.page
	endSeq := max(b.after, page.Snapshot.GetSeq())
	visitText(fmt.Sprintf(`{"seq":%d,"epoch":%d,"owner":%s,"history_id":%d,"snapshot":`,
		page.Seq, page.Epoch, quoteString(page.Owner), page.HistoryId))
	if page.Snapshot == nil {
		visitText("null")
	}
	separator := `,"edits":[`
	for run := range pagememo.ListRuns(page) {
		if run.Snapshot == nil {
			visitText(separator)
			separator, endSeq = ",", run.Edits[len(run.Edits)-1].Seq
		}
		visitRun(run)
	}
	if len(page.Edits) == 0 {
		visitText(separator)
	}
	visitText(`],"more":` + strconv.FormatBool(endSeq < page.Seq) + "}\n")
}

// writeJSON encodes the body while it writes it. After a failure to read the snapshot, the JSON is incomplete.
func (b pageBody) writeJSON(destination io.Writer) (failure *protocol.Error) {
	writeBuffered(destination, func(output *bufio.Writer) {
		b.visitParts(func(text string) { _, _ = output.WriteString(text) }, func(run pagememo.Run) {
			if run.Snapshot == nil || b.detached == nil {
				writeRun(output, run)
			} else if failure = writeDetached(output, b.detached); failure != nil {
				output.Reset(io.Discard)
			}
		})
	})
	return failure
}

func writeDetached(output *bufio.Writer, snapshot *download.Snapshot) *protocol.Error {
	fmt.Fprintf(output, `{"seq":%d,"data":"`, snapshot.Seq)
	encoder := base64.NewEncoder(base64.StdEncoding, output)
	if _, err := io.Copy(encoder, snapshot); err != nil {
		return protocol.NewError(protocol.CodeUnavailable, "the download of the snapshot has failed: %v", err)
	}
	_ = encoder.Close()
	_, _ = output.WriteString(`"}`)
	return nil
}

func (c *call) writeSmallPage(body pageBody) {
	writeHeader(c.response, http.StatusOK)
	_ = body.writeJSON(c.response) // Only a detached snapshot can fail.
}

func writeBuffered(destination io.Writer, write func(*bufio.Writer)) {
	output := writerPool.Get().(*bufio.Writer)
	output.Reset(destination)
	write(output)
	output.Flush()
	output.Reset(nil)
	writerPool.Put(output)
}

func writeRun(output *bufio.Writer, run pagememo.Run) {
	if run.Snapshot != nil {
		fmt.Fprintf(output, `{"seq":%d`, run.Snapshot.Seq)
		writeDataField(output, run.Snapshot.Data)
	}
	writeEdits(output, run.Edits)
}

func writeEdits(output *bufio.Writer, edits []*wire.Edit) {
	var quotedClientID, quotedSubject []byte
	for index, edit := range edits {
		buffer := output.AvailableBuffer()
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if index == 0 || edit.ClientId != edits[index-1].ClientId || edit.Subject != edits[index-1].Subject {
			quotedClientID, quotedSubject = quoteString(edit.ClientId), quoteString(edit.Subject)
		}
		buffer = strconv.AppendUint(append(buffer, `{"seq":`...), edit.Seq, 10)
		buffer = append(append(buffer, `,"client_id":`...), quotedClientID...)
		buffer = strconv.AppendUint(append(buffer, `,"client_seq":`...), edit.ClientSeq, 10)
		if edit.Subject != "" {
			buffer = append(append(buffer, `,"subject":`...), quotedSubject...)
		}
		if edit.TimeMs != 0 {
			buffer = append(time.UnixMilli(edit.TimeMs).UTC().AppendFormat(append(buffer, `,"time":"`...), protocol.TimeLayout), '"')
		}
		_, _ = output.Write(buffer)
		writeDataField(output, edit.Data)
	}
}

// writeDataField writes the last field of an object, and closes the object.
func writeDataField(output *bufio.Writer, data []byte) {
	_, _ = output.WriteString(`,"data":"`)
	for chunk := range slices.Chunk(data, 3<<10) { // A multiple of 3 bytes has no padding.
		if _, err := output.Write(base64.StdEncoding.AppendEncode(output.AvailableBuffer(), chunk)); err != nil {
			return
		}
	}
	_, _ = output.WriteString(`"}`)
}

func quoteString(text string) []byte {
	quoted, _ := json.Marshal(text) // Every string has a JSON encoding.
	return quoted
}
