package yjsocket

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func TestRoomsThatExceedTheBudgetFreeTheirHistoriesAndReloadOneAtATime(t *testing.T) {
	loop := capacitytest.NewLoop()
	h := New(Config{Gate: loop.Gate, Service: servicetest.New(t), Registerer: prometheus.NewRegistry()})
	loop.SetMemory(1<<20, 1<<20)
	first, second := newRoom(h, "first"), newRoom(h, "second")
	edit := &wire.Edit{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, strings.Repeat("x", 2*largeBatchBytes))}
	for _, failed := range []*room{first, second} {
		failed.processEvents(events{pages: []*wire.Page{{Seq: 2, Edits: []*wire.Edit{edit}}}})
		require.NotNil(t, failed.failure.Load())
		require.Empty(t, failed.getStateVector())
	}
	loop.SetMemory(1<<30, 0)
	reloading := h.reacquireRoom(first)
	require.True(t, reloading != nil && h.reacquireRoom(second) == nil)
	h.releaseRoom(reloading)
	reloading = h.reacquireRoom(second)
	require.NotNil(t, reloading)
	h.releaseRoom(reloading)
}
