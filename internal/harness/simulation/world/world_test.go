package world_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

// recorder is a program that records its connection events.
type recorder struct {
	environment *host.Environment
	keys        []string
	openedAt    time.Duration
	closeCause  error
}

func (r *recorder) Connections() host.ConnectionHandler { return r }
func (r *recorder) Flush()                              { r.environment.Disk.Flush() }

func (r *recorder) HandleOpen(host.ConnectionID, host.Handshake) {
	r.openedAt = r.environment.Clock.Now()
}

func (r *recorder) HandleProgress(host.ConnectionID) {}

func (r *recorder) HandleClose(_ host.ConnectionID, cause error) { r.closeCause = cause }

func (r *recorder) HandleFrame(_ host.ConnectionID, frame *wire.Frame) {
	for _, message := range frame.Messages {
		r.keys = append(r.keys, message.Key)
	}
}

func getRecorder(node *world.Node) *recorder { return node.Program().(*recorder) }

type pair struct {
	*world.World
	sender, receiver *world.Node
	connection       host.ConnectionID
}

func newPair(config world.Config) *pair {
	p := &pair{World: world.New(config)}
	newProgram := func(environment *host.Environment) world.Program { return &recorder{environment: environment} }
	p.sender = p.AddNode(&wire.Node{Name: "a-1", Site: "a"}, newProgram)
	p.receiver = p.AddNode(&wire.Node{Name: "b-1", Site: "b"}, newProgram)
	p.dial()
	return p
}

func (p *pair) dial() {
	p.sender.Do(func() { p.connection = p.sender.Environment().Network.Dial("b-1") })
}

func (p *pair) sendFrames(count int) (keys []string) {
	for index := range count {
		keys = append(keys, strconv.Itoa(index))
		frame := &wire.Frame{Messages: []*wire.Message{{Key: keys[index]}}}
		p.sender.Do(func() { p.sender.Environment().Network.Send(p.connection, frame) })
	}
	return keys
}

func TestFramesArriveInOrderAfterHandshake(t *testing.T) {
	p := newPair(world.Config{Jitter: 0.5})
	keys := p.sendFrames(100)
	p.RunFor(time.Second)
	require.Equal(t, keys, getRecorder(p.receiver).keys)
	require.InDelta(t, 22.5e6, float64(getRecorder(p.sender).openedAt), 2.5e6)
}

func TestPartitionAndPauseDelayFramesWithoutLoss(t *testing.T) {
	p := newPair(world.Config{})
	p.RunFor(time.Second)
	partition := p.Isolate(p.sender)
	keys := p.sendFrames(200)
	p.RunFor(time.Second)
	require.Empty(t, getRecorder(p.receiver).keys)
	p.receiver.Pause()
	partition.Heal()
	p.RunFor(2 * time.Second)
	require.Empty(t, getRecorder(p.receiver).keys)
	p.receiver.Resume()
	p.RunFor(time.Millisecond)
	require.Equal(t, keys, getRecorder(p.receiver).keys)
}

func TestCrashClosesConnectionsAndRefusesDials(t *testing.T) {
	p := newPair(world.Config{})
	p.RunFor(time.Second)
	p.receiver.Crash()
	p.RunFor(5 * time.Millisecond)
	require.ErrorIs(t, getRecorder(p.sender).closeCause, world.ErrReset)
	p.dial()
	p.RunFor(10 * time.Millisecond)
	require.ErrorIs(t, getRecorder(p.sender).closeCause, world.ErrRefused)
}

func TestPowerLossIsSilentUntilRestart(t *testing.T) {
	p := newPair(world.Config{})
	p.RunFor(time.Second)
	p.receiver.CutPower()
	p.sendFrames(1)
	p.RunFor(time.Second)
	require.NoError(t, getRecorder(p.sender).closeCause)
	p.receiver.Start()
	p.RunFor(time.Second)
	require.ErrorIs(t, getRecorder(p.sender).closeCause, world.ErrReset)
	require.Empty(t, getRecorder(p.receiver).keys)
}

func TestOverflowingWriteQueueFailsTheConnection(t *testing.T) {
	p := newPair(world.Config{BytesPerSecond: 1 << 20})
	p.RunFor(time.Second)
	frame := &wire.Frame{Messages: []*wire.Message{{Key: string(make([]byte, 1<<20))}}}
	for range host.MaxQueuedBytes>>20 + 2 {
		p.sender.Do(func() { p.sender.Environment().Network.Send(p.connection, frame) })
	}
	p.RunFor(2 * time.Second)
	require.ErrorIs(t, getRecorder(p.sender).closeCause, world.ErrOverflow)
	require.ErrorIs(t, getRecorder(p.receiver).closeCause, world.ErrReset)
}

func TestDiskFaultsKeepOnlyWhatTheyShould(t *testing.T) {
	p := newPair(world.Config{})
	node, syncedCount := p.sender, 0
	writeKey := func(key string) {
		node.Do(func() {
			node.Environment().Disk.Set([]byte(key), nil)
			node.Environment().Disk.AfterSync(func() { syncedCount++ })
		})
		p.RunFor(time.Second)
	}
	listKeys := func() (keys []string) {
		node.Start()
		node.Environment().Disk.Scan([]byte("a"), []byte("z"), func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		})
		return keys
	}
	writeKey("a")
	image := node.Disk.CopyImage()
	node.Disk.SetHung(true)
	writeKey("b")
	require.Equal(t, 1, syncedCount)
	node.Disk.SetHung(false)
	node.Disk.SetExtraDelay(time.Minute)
	writeKey("c")
	require.Equal(t, 2, syncedCount)
	node.CutPower()
	require.Equal(t, []string{"a", "b"}, listKeys())
	node.Disk.RollBack(image)
	require.Equal(t, []string{"a"}, listKeys())
	node.Disk.Wipe()
	require.Empty(t, listKeys())
}

func TestMessageFaultsAreSeededAndLoseNoMessageOfDeliveredFrame(t *testing.T) {
	runSeed := func(seed uint64) []string {
		p := newPair(world.Config{Seed: seed, Jitter: 0.5, MaxTurnDelay: time.Millisecond})
		p.MessageFaults = world.MessageFaults{DuplicateProbability: 0.2, ReorderProbability: 0.2}
		keys := p.sendFrames(200)
		p.RunFor(time.Second)
		received := getRecorder(p.receiver).keys
		require.Greater(t, len(received), len(keys))
		require.ElementsMatch(t, keys, slices.Compact(slices.Sorted(slices.Values(received))))
		return received
	}
	require.Equal(t, runSeed(1), runSeed(1))
	require.NotEqual(t, runSeed(1), runSeed(2))
}

func BenchmarkFrame(b *testing.B) {
	p := newPair(world.Config{})
	for b.Loop() {
		p.sendFrames(1)
		p.RunFor(time.Millisecond)
	}
}
