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

// readBesideStalledDownloads returns the status of a read of a 40 MiB snapshot, while stalledCount others are not being read.
func readBesideStalledDownloads(t *testing.T, stalledCount int) (status int) {
	const capacityBytes, snapshotBytes = 300 << 20, 40 << 20
	f, loop := startGatedGateway(t)
	loop.SetMemory(capacityBytes, 0)
	// The cache holds the snapshot that was read last.
	loop.Reserve(admission.Read, snapshotBytes)
	loop.SetCachedBytes(snapshotBytes)
	defer loop.Release(admission.Read, snapshotBytes)
	f.service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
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
	require.Equal(t, http.StatusOK, readBesideStalledDownloads(t, 2))
}

func TestStalledDownloadsDoNotExcludeAnother(t *testing.T) {
	var symptom error
	if status := readBesideStalledDownloads(t, 4); status != http.StatusOK {
		require.Equal(t, http.StatusTooManyRequests, status)
		symptom = fmt.Errorf("the read got status %d", status)
	}
	knownbug.ExpectFailure(t, symptom)
}
