package link_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
)

const chunkBytes = 64 << 10

// startTransfer sends as many messages of sizeBytes as the queue of class takes, and counts the bytes that arrive.
func startTransfer(from, to *linkNode, class admission.Class, sizeBytes int) (deliveredBytes *int) {
	deliveredBytes = new(int)
	queue, message := from.getPeer(to).GetQueue(class), newMessage("", strings.Repeat(".", sizeBytes))
	var sendChunk func()
	sendChunk = func() {
		queue.Call(message, time.Minute, func(_ *wire.Message, err error) {
			if err == nil {
				*deliveredBytes += sizeBytes
			}
		})
		if !from.getPeer(to).IsSuspected() {
			queue.AwaitCapacity(sizeBytes, sendChunk)
		}
	}
	from.Do(sendChunk)
	return deliveredBytes
}

func TestTransfersLeaveNoQueueAtTheUplink(t *testing.T) {
	for _, testCase := range []struct{ mbit, sizeBytes, senderCount int }{
		{10, chunkBytes, 1}, {50, chunkBytes, 1}, {50, 2 << 20, 1}, {50, chunkBytes, 2}, {200, chunkBytes, 1},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			const duration = 10 * time.Second
			w, uplink := newLinkWorld(t), &world.Uplink{BytesPerSecond: testCase.mbit * 1e6 / 8}
			for _, sender := range w.nodes[:testCase.senderCount] {
				sender.Uplink = uplink
				for _, receiver := range w.nodes[nearNodeCount:] {
					startTransfer(sender, receiver, admission.Read, testCase.sizeBytes)
				}
			}
			w.RunFor(5 * time.Second)
			latencies, busyTime := w.startCalls(w.nodes[0], w.nodes[2], 13*time.Millisecond), uplink.BusyTime
			w.RunFor(duration)
			slices.Sort(*latencies)
			p99, utilization := (*latencies)[len(*latencies)*99/100], float64(uplink.BusyTime-busyTime)/float64(duration)
			t.Logf("p99 %v, utilization %.2f", p99, utilization)
			require.Less(t, p99, nearRTT+20*time.Millisecond)
			require.Greater(t, utilization, 0.85)
			w.requireNoSuspicion()
		})
	}
}

func TestLargeFramesForNearPeersLeaveNoStandingQueue(t *testing.T) {
	w := newLinkWorld(t)
	w.nodes[0].Uplink = &world.Uplink{BytesPerSecond: 4 << 20}
	for _, receiver := range w.nodes[2:nearNodeCount] {
		startTransfer(w.nodes[0], receiver, admission.Read, 512<<10)
	}
	w.RunFor(5 * time.Second)
	latencies := w.startCalls(w.nodes[0], w.nodes[2], 13*time.Millisecond)
	w.RunFor(10 * time.Second)
	slices.Sort(*latencies)
	require.Less(t, (*latencies)[len(*latencies)*3/4], nearRTT+5*time.Millisecond)
}

func TestClassesShareTheUplinkAcrossPeers(t *testing.T) {
	w := newLinkWorld(t)
	sender := w.nodes[0]
	sender.Uplink = &world.Uplink{BytesPerSecond: 50e6 / 8}
	readBytes := startTransfer(sender, w.nodes[4], admission.Read, chunkBytes)
	moveBytes := startTransfer(sender, w.nodes[5], admission.Move, chunkBytes)
	w.RunFor(5 * time.Second)
	*readBytes, *moveBytes = 0, 0
	w.RunFor(10 * time.Second)
	require.InDelta(t, 4, float64(*readBytes)/float64(*moveBytes), 0.5)

	result := &callResult{}
	sender.Do(func() {
		sender.getPeer(w.nodes[4]).Call(newMessage("", strings.Repeat(".", chunkBytes)), time.Minute, result.recordReply)
	})
	require.True(t, w.RunUntil(farRTT+50*time.Millisecond, result.isDone), "a large message of the class Control overtakes the queues")
}

func TestFreeUplinkDelaysNoDocument(t *testing.T) {
	w := newLinkWorld(t)
	w.nodes[0].Do(w.nodes[0].getPeer(w.nodes[4]).PrepareBulk)
	w.RunFor(time.Second)
	deliveredBytes := startTransfer(w.nodes[0], w.nodes[4], admission.Read, chunkBytes)
	w.RunFor(farRTT + 20*time.Millisecond)
	require.Greater(t, *deliveredBytes, 2<<20)
}

func newUpload(sizeBytes int, isAwaited bool) *wire.ArchiveCall {
	return &wire.ArchiveCall{IsAwaited: isAwaited, Object: &wire.ArchiveObject{Entries: []*wire.Entry{{Data: make([]byte, sizeBytes)}}}}
}

// startUploads sends call count times at once, and counts those that arrive.
func startUploads(from, to *linkNode, count int, call *wire.ArchiveCall) (deliveredCount *int) {
	deliveredCount = new(int)
	from.Do(func() {
		for range count {
			from.getPeer(to).Call(&wire.Message{Body: &wire.Message_ArchiveCall{ArchiveCall: call}}, time.Hour, func(_ *wire.Message, err error) {
				if err == nil {
					*deliveredCount++
				}
			})
		}
	})
	return deliveredCount
}

func TestUploadsToACrowdedArchiverDoNotBlockEdits(t *testing.T) {
	// This is the part of a downlink of 200 Mbit/s that each of 500 nodes gets.
	w := newConfiguredLinkWorld(t, world.Config{Seed: 1, BytesPerSecond: 50_000})
	sender, archiver := w.nodes[0], w.nodes[1]
	startUploads(sender, archiver, 200, newUpload(20_000, false))
	for range 5 {
		w.RunFor(2 * time.Second)
		result := &callResult{}
		sender.Do(func() {
			sender.getPeer(archiver).Call(newMessage("", strings.Repeat(".", 20_000)), time.Minute, result.recordReply)
		})
		require.True(t, w.RunUntil(4*time.Second, result.isDone), "a large message of the class Control")
		require.NoError(t, result.err)
	}
}

func TestAwaitedUploadsOvertakeOthersWithoutStarvingReads(t *testing.T) {
	const uploadCount, uploadBytes = 32, 100_000
	w := newConfiguredLinkWorld(t, world.Config{Seed: 1, BytesPerSecond: 1e6})
	sender, archiver := w.nodes[0], w.nodes[1]
	backgroundCount := startUploads(sender, archiver, uploadCount, newUpload(uploadBytes, false))
	awaitedCount := startUploads(sender, archiver, uploadCount, newUpload(uploadBytes, true))
	hasReadCapacity := false
	sender.Do(func() {
		sender.getPeer(archiver).GetQueue(admission.Read).AwaitCapacity(chunkBytes, func() { hasReadCapacity = true })
	})
	require.True(t, w.RunUntil(time.Second, func() bool { return hasReadCapacity && *awaitedCount > 0 }), "hasReadCapacity=%v", hasReadCapacity)
	require.True(t, w.RunUntil(time.Minute, func() bool { return *backgroundCount+*awaitedCount == 2*uploadCount }))
}

func TestUploadsFillAFastLinkWithinRoundTrips(t *testing.T) {
	w := newLinkWorld(t)
	deliveredCount := startUploads(w.nodes[0], w.nodes[4], 400, newUpload(chunkBytes, false))
	require.True(t, w.RunUntil(12*farRTT, func() bool { return *deliveredCount == 400 }), "%d uploads arrived", *deliveredCount)
}

func TestLongerPathDoesNotThrottleTheUplinkForLong(t *testing.T) {
	for seed := uint64(1); seed <= 16; seed++ {
		require.NoError(t, newSeededLinkWorld(t, seed).checkRateOnLongerPaths(), "seed=%d", seed)
	}
}

// checkRateOnLongerPaths returns an error unless a transfer uses over 75% of the uplink 10 s after each rise of its RTT.
func (w *linkWorld) checkRateOnLongerPaths() error {
	const bytesPerSecond = 50e6 / 8
	w.nodes[0].Uplink = &world.Uplink{BytesPerSecond: bytesPerSecond}
	deliveredBytes := startTransfer(w.nodes[0], w.nodes[4], admission.Read, chunkBytes)
	for _, extraRTT := range []time.Duration{0, 20 * time.Millisecond, 120 * time.Millisecond} {
		w.extraRTT = extraRTT
		w.RunFor(10 * time.Second)
		*deliveredBytes = 0
		w.RunFor(5 * time.Second)
		if utilization := float64(*deliveredBytes) / 5 / bytesPerSecond; utilization <= 0.75 {
			return fmt.Errorf("the utilization is %.2f with extraRTT=%v", utilization, extraRTT)
		}
	}
	return nil
}

func TestJitterDoesNotThrottleTheUplink(t *testing.T) {
	const bytesPerSecond = 50e6 / 8
	for _, maxJitter := range []time.Duration{20 * time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
		for _, idleDuration := range []time.Duration{0, 30 * time.Second} {
			w := newLinkWorld(t)
			w.nodes[0].Uplink, w.maxJitter = &world.Uplink{BytesPerSecond: bytesPerSecond}, maxJitter
			w.RunFor(idleDuration)
			deliveredBytes := startTransfer(w.nodes[0], w.nodes[4], admission.Read, chunkBytes)
			w.RunFor(20 * time.Second)
			*deliveredBytes = 0
			w.RunFor(20 * time.Second)
			require.Greater(t, float64(*deliveredBytes)/20, 0.5*bytesPerSecond, "maxJitter=%v idleDuration=%v", maxJitter, idleDuration)
		}
	}
}

func TestRaftMessageDoesNotFollowThePagesOfItsKey(t *testing.T) {
	w := newLinkWorld(t)
	page := wire.NewResponseMessage(&wire.Response{Page: &wire.Page{Snapshot: &wire.Snapshot{Data: make([]byte, 1<<20)}}})
	page.Key = "key"
	w.nodes[0].Do(func() { w.nodes[0].getPeer(w.nodes[4]).Send(page) })
	latencies := w.startCalls(w.nodes[0], w.nodes[4], time.Minute)
	w.RunFor(farRTT + 20*time.Millisecond)
	require.Len(t, *latencies, 1)
}

func TestQueuesHoldMemoryUntilTheirConnectionEnds(t *testing.T) {
	const messageCount = 200
	w := newLinkWorld(t)
	sender, receiver, message := w.nodes[0], w.nodes[4], newMessage("key", strings.Repeat(".", chunkBytes))
	countReservedBytes := func() int {
		return sender.env.Admission.GetReservedBytes(admission.Control) + sender.env.Admission.GetReservedBytes(admission.Move)
	}
	queue := sender.getPeer(receiver).GetQueue(admission.Move)
	sender.Do(sender.getPeer(receiver).PrepareBulk)
	w.RunFor(time.Second)
	receiver.CutPower()
	sender.Do(func() {
		for range messageCount {
			queue.Send(message)
		}
	})
	require.InEpsilon(t, messageCount*chunkBytes, countReservedBytes(), 0.01)
	require.True(t, queue.IsFull(chunkBytes))
	receiver.Start()
	w.RunFor(10 * time.Second)
	require.Zero(t, countReservedBytes())
	require.Empty(t, receiver.keys, "a message for one boot does not reach the next")
}
