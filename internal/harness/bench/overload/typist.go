package overload

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

const (
	tokenVariable    = "BIVANE_TOKEN"
	typistPath       = "/v1/docs/typist"
	typingInterval   = 5 * time.Millisecond
	typistRetryDelay = 100 * time.Millisecond
)

// RunTypist appends small edits, one at a time, until input ends. It then writes their latencies,
// which include retries, to output. It has its own process, so the load's goroutines do not delay it.
func RunTypist(ctx context.Context, clientURL string, input io.Reader, output io.Writer) error {
	var results tally
	node, clientID, clientSeq := newHTTPClient(clientURL, os.Getenv(tokenVariable)), rand.Text(), 0
	stop := repeatTask(ctx, typingInterval, func() {
		clientSeq++
		path, startedAt := fmt.Sprintf("%s/edits?client_id=%s&client_seq=%d", typistPath, clientID, clientSeq), time.Now()
		for node.sendRequest(ctx, http.MethodPost, path, []byte("x"), io.Discard) != nil {
			if !sleep(ctx, typistRetryDelay) {
				return
			}
		}
		if clientSeq > 1 { // The first edit also connects, and may create the document.
			results.recordResult(time.Since(startedAt), nil)
		}
	})
	_, err := io.Copy(io.Discard, input)
	stop()
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(&results)
}
