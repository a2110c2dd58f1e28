package yjsocket

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/host/admission"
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

func TestQueuedRoomsReloadFasterThanOnePerCheckInterval(t *testing.T) {
	const roomCount = 30
	h := New(Config{
		Gate: capacitytest.NewLoop().Gate, Service: servicetest.New(t), Registerer: prometheus.NewRegistry(),
		Limits: Limits{RetryTimeout: (roomCount - 5) * heldCheckInterval},
	})
	hasReloaded := make(chan bool, roomCount)
	for index := range roomCount {
		c := h.newConnection(fmt.Sprint(index))
		c.room = newRoom(h, fmt.Sprint(index))
		c.room.failure.Store(capacity.ErrNoMemory)
		c.room.hasAbandonedLoad.Store(true)
		s := newSequencer(c)
		s.held, s.memory, s.timer = [][]byte{emptyUpdate}, h.config.Gate.NewReservation(admission.Edit), time.NewTimer(time.Hour)
		go func() {
			s.finish()
			hasReloaded <- s.room != c.room
		}()
	}
	for range roomCount {
		require.True(t, <-hasReloaded)
	}
}
