package httpapi

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/bivane/fabric/client/protocol"
)

const chunkBytes = 64 << 10

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, chunkBytes) }}

type createBody struct {
	ID      string `json:"id"`
	Created bool   `json:"created"`
}

type ackBody struct {
	Seq        uint64   `json:"seq"`
	Epoch      uint64   `json:"epoch"`
	Owner      string   `json:"owner"`
	StoredAt   []string `json:"stored_at"`
	HistoryID  uint64   `json:"history_id"`
	Hops       uint32   `json:"hops"`
	LookupHops uint32   `json:"lookup_hops"`
	Redirects  uint32   `json:"redirects"`
}

type snapshotBody struct {
	Seq uint64 `json:"seq"`
}

type sitesBody struct {
	Site  string     `json:"site"`
	Node  string     `json:"node"`
	Sites []siteBody `json:"sites"`
}

type siteBody struct {
	Name          string   `json:"name"`
	FailureDomain string   `json:"failure_domain"`
	URLs          []string `json:"urls"`
	RTTMs         float64  `json:"rtt_ms"`
}

// WriteSites sends the response of GET /v1/sites.
func WriteSites(w http.ResponseWriter, site, node string, sites []*protocol.Site) {
	body := sitesBody{Site: site, Node: node, Sites: []siteBody{}}
	for _, listed := range sites {
		body.Sites = append(body.Sites, siteBody{listed.Name, listed.FailureDomain, listed.Urls, listed.RttMs})
	}
	writeJSON(w, http.StatusOK, body)
}

func writeHeader(w http.ResponseWriter, status int) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	writeHeader(w, status)
	_ = json.NewEncoder(w).Encode(body) // It fails only if the client has disconnected.
}

// writePage streams page, because encoding/json would hold a second copy of a 128 MiB snapshot.
// Write errors mean that the client has disconnected, and are ignored.
func (c *call) writePage(page *protocol.Page, after uint64) {
	body, finishBody := c.openPageBody(page)
	defer finishBody()
	writeHeader(c.response, http.StatusOK)
	output := writerPool.Get().(*bufio.Writer)
	output.Reset(body)
	defer writerPool.Put(output)
	defer output.Reset(nil)

	fmt.Fprintf(output, `{"seq":%d,"epoch":%d,"owner":%s,"history_id":%d,"snapshot":`,
		page.Seq, page.Epoch, quoteString(page.Owner), page.HistoryId)
	if page.Snapshot == nil {
		fmt.Fprint(output, "null")
	} else {
		fmt.Fprintf(output, `{"seq":%d`, page.Snapshot.Seq)
		writeDataField(output, page.Snapshot.Data)
	}
	fmt.Fprint(output, `,"edits":[`)
	writeEdits(output, page.Edits)
	fmt.Fprintf(output, "],\"more\":%t}\n", page.GetEndSeq(after) < page.Seq)
	output.Flush()
}

func writeEdits(output *bufio.Writer, edits []*protocol.Edit) {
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
		_, _ = output.Write(buffer)
		writeDataField(output, edit.Data)
	}
}

// writeDataField writes the last field of an object, and closes the object.
func writeDataField(output *bufio.Writer, data []byte) {
	_, _ = output.WriteString(`,"data":"`)
	for chunk := range slices.Chunk(data, 3<<10) { // A multiple of 3 bytes has no padding.
		_, _ = output.Write(base64.StdEncoding.AppendEncode(output.AvailableBuffer(), chunk))
	}
	_, _ = output.WriteString(`"}`)
}

func quoteString(text string) []byte {
	quoted, _ := json.Marshal(text) // Every string has a JSON encoding.
	return quoted
}
