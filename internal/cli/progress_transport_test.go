package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/node/admin"
)

// callThroughBulkClient sends body to a node whose answer is written by respond. It uses in-memory connections, as synctest requires.
func callThroughBulkClient(t *testing.T, body string, respond func(io.Writer)) error {
	defer func(original http.RoundTripper) { http.DefaultTransport = original }(http.DefaultTransport)
	http.DefaultTransport = &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			request, err := http.ReadRequest(bufio.NewReader(remote))
			if err != nil {
				t.Error(err)
			} else if _, _ = io.Copy(io.Discard, request.Body); request.URL.Path == admin.PathStatistics {
				writeResponse(remote, 2, "{}")
			} else {
				respond(remote)
			}
		}()
		return local, nil
	}}
	client, err := (&bulkFlags{adminFlags: &adminFlags{url: "http://127.0.0.1"}}).newBulkClient(t.Context())
	require.NoError(t, err)
	return client.Call(t.Context(), http.MethodPost, admin.PathMaintenanceCall, body, nil)
}

func writeResponse(connection io.Writer, contentLength int, prefix string) {
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", contentLength, prefix)
}

func TestBulkCallOutlastsASlowDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, callThroughBulkClient(t, "", func(connection io.Writer) {
			writeResponse(connection, 60, "")
			for range 60 {
				time.Sleep(time.Minute)
				_, _ = io.WriteString(connection, "x")
			}
		}))
	})
}

func TestBulkCallOutlastsABufferedUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, callThroughBulkClient(t, strings.Repeat("x", 32_000_000), func(connection io.Writer) {
			time.Sleep(256 * time.Second) // 1 Mbit/s.
			writeResponse(connection, 0, "")
		}))
	})
}

func TestBulkCallEndsWhenTheNodeIsSilent(t *testing.T) {
	for _, respond := range []func(io.Writer){
		func(io.Writer) {},
		func(connection io.Writer) { writeResponse(connection, 2, "x") },
	} {
		synctest.Test(t, func(t *testing.T) {
			require.ErrorContains(t, callThroughBulkClient(t, "", respond), "the node has sent nothing for 2m38s")
		})
	}
}

// journal/bugs/backup-timeout-on-slow-link.md
func TestLargeUploadNoticesASilentNodeAsSoonAsASmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		require.ErrorIs(t, callThroughBulkClient(t, strings.Repeat("x", 32_000_000), func(io.Writer) {}), errStalled)
		var symptom error
		if elapsed := time.Since(startedAt); elapsed > 2*progressTimeout {
			symptom = fmt.Errorf("the call has ended after %v", elapsed)
		}
		knownbug.ExpectFailure(t, symptom)
	})
}
