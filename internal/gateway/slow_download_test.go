package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
)

const stalledBytes = 40 << 20

// readBesideStalledDownloads returns the status of a read of a snapshot of readBytes, while stalledCount of 40 MiB are not being read.
func readBesideStalledDownloads(t *testing.T, stalledCount, readBytes int) (status int) {
	const capacityBytes = 300 << 20
	f, loop := startGatedGateway(t)
	loop.SetMemory(capacityBytes, 0)
	defer func() { loop.Release(admission.Read, loop.GetCachedBytes()) }()
	f.service.SetInterceptor(func(id string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		snapshotBytes := stalledBytes
		if id == fmt.Sprint("large", stalledCount) {
			snapshotBytes = readBytes
		}
		// The cache holds the snapshot that was read last.
		loop.Reserve(admission.Read, snapshotBytes-loop.GetCachedBytes())
		loop.SetCachedBytes(snapshotBytes)
		done(&wire.Response{Page: &wire.Page{Seq: 1, HistoryId: 1, Snapshot: &wire.Snapshot{Seq: 1, Data: make([]byte, snapshotBytes)}}})
	})
	client := &http.Client{Transport: &http.Transport{DisableCompression: true}}
	for index := range stalledCount + 1 {
		response, err := client.Get(fmt.Sprint(f.URL, "/v1/docs/large", index))
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		status = response.StatusCode
	}
	return status
}

func TestCachedSnapshotCountsOnceTowardTheMemoryOfItsDownload(t *testing.T) {
	require.Equal(t, http.StatusOK, readBesideStalledDownloads(t, 3, stalledBytes))
}

// More downloads start than the node admits.
func TestStalledDownloadsDoNotExcludeASmallerDocument(t *testing.T) {
	for name, readBytes := range map[string]int{"shared encoding": stalledBytes / 5, "streamed": stalledBytes / 3} {
		t.Run(name, func(t *testing.T) { require.Equal(t, http.StatusOK, readBesideStalledDownloads(t, 6, readBytes)) })
	}
}

func TestStalledDownloadsDoNotExcludeAnother(t *testing.T) {
	var symptom error
	if status := readBesideStalledDownloads(t, 4, stalledBytes); status != http.StatusOK {
		require.Equal(t, http.StatusTooManyRequests, status)
		symptom = fmt.Errorf("the read got status %d", status)
	}
	knownbug.ExpectFailure(t, symptom)
}
