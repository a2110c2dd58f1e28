package node

import (
	"bytes"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

func TestResultInPartsDecodesWhole(t *testing.T) {
	for _, snapshot := range []*wire.Snapshot{nil, {Seq: 1}, {Seq: 1, IsOpaque: true, Data: bytes.Repeat([]byte("data"), 1<<16)}} {
		expected := &wire.MaintenanceResult{Response: &wire.Response{Page: &wire.Page{Seq: 2, Snapshot: snapshot, Edits: []*wire.Edit{{Seq: 2}}}}}
		decoded := &wire.MaintenanceResult{}
		require.NoError(t, decoded.UnmarshalVT(slices.Concat(encodeResult(expected.CloneVT())...)))
		require.True(t, proto.Equal(expected, decoded))
	}
}

type flushCounter struct {
	*httptest.ResponseRecorder
	flushCount atomic.Int32
}

func (f *flushCounter) Flush() { f.flushCount.Add(1) }

func TestSlowCallShowsProgressUntilTheLoopHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		response := &flushCounter{ResponseRecorder: httptest.NewRecorder()}
		stopPadding := startPadding(response, isHung.Load)
		countFlushes := func(duration time.Duration) int32 {
			time.Sleep(duration)
			synctest.Wait()
			return response.flushCount.Swap(0)
		}
		for range 100 {
			require.Positive(t, countFlushes(timeouts.Request))
		}
		isHung.Store(true)
		require.Zero(t, countFlushes(time.Minute))
		require.True(t, stopPadding())

		expected, decoded := &wire.MaintenanceResult{WireVersion: 7, Response: &wire.Response{Page: &wire.Page{Seq: 2}}}, &wire.MaintenanceResult{}
		require.NoError(t, decoded.UnmarshalVT(append(response.Body.Bytes(), slices.Concat(encodeResult(expected)...)...)))
		require.True(t, proto.Equal(expected, decoded))
	})
}
