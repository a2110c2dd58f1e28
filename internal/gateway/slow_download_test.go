package gateway_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/serving/service"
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

// rangeFixture has a memory budget that holds few of its snapshots.
type rangeFixture struct {
	*fixture
	loop     *capacitytest.Loop
	snapshot []byte
	// isReplaced makes every range fail.
	isReplaced atomic.Bool
}

func startRangeFixture(t *testing.T, snapshotBytes int) *rangeFixture {
	return startRangeFixtureWithTokens(t, snapshotBytes, nil)
}

func startRangeFixtureWithTokens(t *testing.T, snapshotBytes int, verifier *auth.Verifier) *rangeFixture {
	t.Parallel()
	loop, clusterVersion := capacitytest.NewLoop(), &version.Gate{}
	clusterVersion.Finalize()
	loop.SetMemory(128<<20, 0)
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return loop.GetReservedBytes(admission.Read) == 0 }, testTimeout, time.Millisecond)
	})
	config := gateway.Config{Gate: loop.Gate, ClusterVersion: clusterVersion, Verifier: verifier}
	f := &rangeFixture{fixture: startGateway(t, config), loop: loop, snapshot: make([]byte, snapshotBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.snapshot)
	f.service.SetInterceptor(func(_ string, request *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		switch read := request.GetReadRange(); {
		case read == nil:
			snapshot, edit := &wire.Snapshot{Seq: 1, Data: bytes.Clone(f.snapshot)}, &wire.Edit{Seq: 2, Data: []byte("edit")}
			done(&wire.Response{Page: &wire.Page{Seq: 2, HistoryId: 1, SnapshotIndex: 7, Snapshot: snapshot, Edits: []*wire.Edit{edit}}})
		case f.isReplaced.Load() || read.SnapshotIndex != 7:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "the snapshot has been replaced"))
		default:
			done(&wire.Response{RangeData: f.snapshot[read.Offset:min(int(read.Offset)+service.RangeBytes, snapshotBytes)]})
		}
	})
	return f
}

func (f *rangeFixture) requestDownload(index int, token string) *http.Response {
	client := &http.Client{Transport: &http.Transport{DisableCompression: true}}
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, fmt.Sprint(f.URL, "/v1/docs/large", index), nil)
	require.NoError(f.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return response
}

// startDownloads returns responses whose bodies are unread.
func (f *rangeFixture) startDownloads(count int) (responses []*http.Response) {
	for index := range count {
		response := f.requestDownload(index, "")
		require.Equal(f.t, http.StatusOK, response.StatusCode, "download %d", index)
		responses = append(responses, response)
	}
	return responses
}

func TestStalledDownloadsDoNotExcludeAnother(t *testing.T) {
	for name, snapshotBytes := range map[string]int{"shared encoding": 7<<20 + 1, "streamed": 24<<20 + 1, "a third of the budget": stalledBytes} {
		t.Run(name, func(t *testing.T) {
			f := startRangeFixture(t, snapshotBytes)
			responses := f.startDownloads(10)

			reader, err := client.New(client.Config{URLs: []string{f.URL}})
			require.NoError(t, err)
			defer reader.Close()
			page, err := reader.Read(t.Context(), "notes", client.ReadOptions{})
			require.NoError(t, err)
			require.True(t, bytes.Equal(f.snapshot, page.Snapshot.Data))
			require.Equal(t, "edit", string(page.Edits[0].Data))

			var body struct {
				Snapshot struct{ Data []byte }
				Edits    []struct{ Data []byte }
			}
			require.NoError(t, json.NewDecoder(responses[len(responses)-1].Body).Decode(&body))
			require.True(t, bytes.Equal(f.snapshot, body.Snapshot.Data))
			require.Equal(t, "edit", string(body.Edits[0].Data))
		})
	}
}

func TestOnlyADownloadThatHoldsItsSnapshotOutlastsAReplacement(t *testing.T) {
	f := startRangeFixture(t, 24<<20)
	f.loop.SetMemory(256<<20, 0)
	responses := f.startDownloads(2)
	f.isReplaced.Store(true)

	s := f.dialSocket()
	s.sendMessages(`id: 1 request {document_id: "notes" read {}}`)
	received, _ := io.ReadAll(s) // The node closes the connection.
	require.Less(t, len(received), len(f.snapshot))

	_, err := io.ReadAll(responses[1].Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	body, err := io.ReadAll(responses[0].Body)
	require.NoError(t, err)
	require.True(t, json.Valid(body))
}

// journal/bugs/slow-downloads.md
func TestDownloadInRangesOutlastsAReplacement(t *testing.T) {
	f := startRangeFixture(t, 24<<20)
	response := f.startDownloads(2)[1]
	f.isReplaced.Store(true)
	_, symptom := io.Copy(io.Discard, response.Body)
	knownbug.ExpectFailure(t, symptom)
	require.ErrorIs(t, symptom, io.ErrUnexpectedEOF)
}

// journal/bugs/slow-downloads.md, and "What has no share" in journal/decisions/tenant-shares.md
func TestStalledDownloadsOfLargeEditsDoNotExcludeAnotherTenant(t *testing.T) {
	const stalledCount = 10
	issuer := authtest.NewIssuer(t)
	f := startRangeFixtureWithTokens(t, 16<<20, issuer.Verifier)
	f.service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		done(&wire.Response{Page: &wire.Page{Seq: 1, HistoryId: 1, Edits: []*wire.Edit{{Seq: 1, Data: bytes.Clone(f.snapshot)}}}})
	})
	issueToken := func(subject string) string {
		claims := auth.Claims{Prefix: new(""), Permissions: []auth.Permission{auth.Read}}
		claims.Subject = subject
		return issuer.SignClaims(claims, time.Hour)
	}
	require.Equal(t, http.StatusOK, f.requestDownload(0, issueToken("ann")).StatusCode)
	for index := 1; index < stalledCount; index++ {
		require.Contains(t, []int{http.StatusOK, http.StatusTooManyRequests}, f.requestDownload(index, issueToken("ann")).StatusCode)
	}
	var symptom error
	if status := f.requestDownload(stalledCount, issueToken("bob")).StatusCode; status != http.StatusOK {
		require.Equal(t, http.StatusTooManyRequests, status)
		symptom = errors.New("a tenant's only read gets 429 beside the stalled downloads of another")
	}
	knownbug.ExpectFailure(t, symptom)
}
