package room

import (
	"fmt"
	"math"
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
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

// blockedService opens no session until unblocked is closed.
type blockedService struct {
	service.Service
	unblocked chan struct{}
}

func (s blockedService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	<-s.unblocked
	return s.Service.Open(options, listener)
}

func TestRoomsThatExceedTheBudgetFreeTheirHistoriesAndReloadOneAtATime(t *testing.T) {
	loop := capacitytest.NewLoop()
	blocked := blockedService{servicetest.New(t), make(chan struct{})}
	h := New(Config{Gate: loop.Gate, Service: blocked, Registerer: prometheus.NewRegistry()})
	loop.SetMemory(1<<20, 1<<20)
	first, second := newRoom(h, "first"), newRoom(h, "second")
	edit := &wire.Edit{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, strings.Repeat("x", 2*largeBatchBytes))}
	for _, failed := range []*room{first, second} {
		failed.processEvents(events{pages: []*wire.Page{{Seq: 2, Edits: []*wire.Edit{edit}}}})
		require.NotNil(t, failed.failure.Load())
		require.Empty(t, failed.getStateVector())
	}
	loop.SetMemory(1<<30, 0)
	require.NoError(t, h.reloadSlots.Acquire(t.Context(), 1))
	reloads := []*reload{h.requestReload(first, true, false), h.requestReload(second, true, false)}
	require.Same(t, reloads[0], h.requestReload(first, true, false))
	select {
	case <-reloads[0].started:
		require.FailNow(t, "the first room reloads beside another one")
	case <-reloads[1].started:
		require.FailNow(t, "the second room reloads beside another one")
	case <-time.After(retryDelay):
	}
	h.reloadSlots.Release(1)
	waiting := reloads[0]
	select {
	case <-reloads[0].started:
		waiting = reloads[1]
	case <-reloads[1].started:
	}
	select {
	case <-waiting.started:
		require.FailNow(t, "a running reload does not block the next one")
	case <-time.After(3 * retryDelay):
	}
	close(blocked.unblocked)
	for _, queued := range append(reloads, reloads[0]) {
		<-queued.started
		h.releaseRoom(queued.room)
	}
	require.True(t, reloads[0].room.isReleased() && reloads[1].room.isReleased())
}

func TestSmallRoomThatExceedsTheBudgetFreesItsHistory(t *testing.T) {
	loop := capacitytest.NewLoop()
	failed := newRoom(New(Config{Gate: loop.Gate, Service: servicetest.New(t), Registerer: prometheus.NewRegistry()}), "notes")
	loop.SetMemory(1<<20, 1<<20)
	failed.processEvents(events{pages: []*wire.Page{{Seq: 2, Edits: []*wire.Edit{{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, "x")}}}}})
	require.NotNil(t, failed.failure.Load())
	require.Empty(t, failed.getStateVector())
}

func TestRoomWhoseHeadArrivesAloneLoadsOnlyUpToMaxUnadmittedBytes(t *testing.T) {
	for sizeBytes, isLoadExpected := range map[int]bool{maxUnadmittedBytes / 4: true, 2 * maxUnadmittedBytes: false} {
		loop := capacitytest.NewLoop()
		r := newRoom(New(Config{Gate: loop.Gate, Service: servicetest.New(t), Registerer: prometheus.NewRegistry()}), "notes")
		loop.SetMemory(1<<20, 0)
		r.inbox.headSeq.Store(1)
		r.processEvents(events{head: &wire.Page{}})
		require.Nil(t, r.failure.Load())
		require.False(t, r.isLoaded.Load())
		loop.SetMemory(1<<20, 1<<20)
		edit := &wire.Edit{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, strings.Repeat("x", sizeBytes))}
		r.processEvents(events{pages: []*wire.Page{{Seq: 1, Edits: []*wire.Edit{edit}}}})
		require.Equal(t, isLoadExpected, r.isLoaded.Load())
		require.Equal(t, isLoadExpected, r.failure.Load() == nil)
		require.Equal(t, isLoadExpected, len(r.getStateVector()) > 0)
	}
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
		c.room.abandonedBytes.Store(math.MaxInt64)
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
