package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

const pacedDocumentCount = 100

// recordMessages collects the times at which the site from sends a matching message.
func (s *script) recordMessages(from string, matches func(*wire.Message) bool) *[]time.Duration {
	times := new([]time.Duration)
	s.OnSend = func(sender, receiver *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if isAtSite(sender, from) && matches(message) {
				*times = append(*times, s.Now())
			}
		}
		return s.handleSend(sender, receiver, frame)
	}
	return times
}

func TestOneFailureStartsTheWorkOfManyDocumentsAtAPace(t *testing.T) {
	for name, testCase := range map[string]struct {
		sender  string
		matches func(*wire.Message) bool
		// fail may restart B on a disk that lacks the last edits.
		fail func(s *script, rollBack func())
	}{
		"heartbeats after a reset": {
			"A", func(message *wire.Message) bool { return message.GetRaft() != nil },
			func(s *script, _ func()) { s.getNode("A").ResetConnections(s.getNode("B")) },
		},
		"elections after a rollback": {
			"A", func(message *wire.Message) bool { return hasStep(message, stepVote) },
			func(_ *script, rollBack func()) { rollBack() },
		},
		"subscriptions after a reset": {
			"G", func(message *wire.Message) bool { return message.GetRequest().GetRead() != nil },
			func(s *script, _ func()) { s.getNode("G").ResetConnections(s.getNode("A")) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			clients := &workload{cluster: s.cluster}
			for range pacedDocumentCount {
				clients.clients = append(clients.clients, s.addDocument().addClient(editorClient, func() *world.Node { return s.getNode("A") }))
			}
			s.runFor(2 * time.Second)
			rollBack := s.copyDisk("B")
			for _, editor := range clients.clients {
				editor.submitEdits(1, 0)
				editor.addClient(viewerClient, func() *world.Node { return s.getNode("G") })
			}
			s.runFor(3 * time.Second)
			times := s.recordMessages(testCase.sender, testCase.matches)
			testCase.fail(s, rollBack)
			s.runUntil(func() bool { return len(*times) >= pacedDocumentCount })
			for index, sentAt := range (*times)[pacedDocumentCount/5:] {
				require.GreaterOrEqual(t, sentAt-(*times)[index], time.Millisecond, "a fifth of the messages left together")
			}
		})
	}
}

func hasStep(message *wire.Message, expected string) (isFound bool) {
	visitSteps(message, func(step string) { isFound = isFound || step == expected })
	return isFound
}

func TestBusyOwnerRefusesTheRequestOfAPeer(t *testing.T) {
	s := newScript(t)
	t.Cleanup(s.Close)
	s.writeAt("G")
	refusals := s.recordMessages("A", func(message *wire.Message) bool {
		failure := message.GetResponse().GetError()
		return failure.GetCode() == wire.ErrorCode_ERROR_CODE_OVERLOADED && failure.RetryAfterMs > 0
	})
	s.getNode("A").KeepBusy(1200 * time.Millisecond)
	s.runFor(2 * time.Second)
	s.startWrite("G")
	s.runUntil(func() bool { return len(*refusals) > 0 })
	require.True(t, s.isOwner("A"))
}

// countLookups returns how many sites G asks for documents that do not exist, while its events wait for delay.
func (s *script) countLookups(delay time.Duration, documentCount int) int {
	s.getNode("G").KeepBusy(delay)
	s.runFor(10 * time.Second)
	lookups := s.recordMessages("G", func(message *wire.Message) bool {
		return message.GetLookup() != nil && !location.IsShardKey(message.Key)
	})
	for range documentCount {
		testbed.ConnectTo(s.getNode("G")).Submit(s.addDocument().id, wire.NewLocateRequest(), func(*wire.Response) {})
	}
	s.runFor(5 * time.Second)
	s.t.Logf("%d lookups at a delay of %v", len(*lookups), delay)
	return len(*lookups)
}

func TestBusyNodeAsksNoHintHolders(t *testing.T) {
	s := newScript(t)
	t.Cleanup(s.Close)
	s.writeAt("G")
	require.Greater(t, s.countLookups(0, 1), 1)
	require.LessOrEqual(t, s.countLookups(50*time.Millisecond, 1), 1)
}

func TestBusyNodeSearchesLessWithoutTheHomeShard(t *testing.T) {
	s := newScript(t)
	t.Cleanup(s.Close)
	s.cutOffHomeShard()
	idleCount := s.countLookups(0, 30)
	require.Less(t, s.countLookups(100*time.Millisecond, 30), idleCount/2)
}

// visitRecorder is a catalog.SweepHandler whose visits each leave work behind.
type visitRecorder struct {
	clock     *host.Clock
	visitedAt []time.Duration
	hasEnded  bool
}

func (*visitRecorder) StartPass() {}

func (r *visitRecorder) EndPass() { r.hasEnded = true }

func (r *visitRecorder) VisitReplica(_ string, _ *wire.ReplicaState, done func()) {
	r.visitedAt = append(r.visitedAt, r.clock.Now())
	r.clock.AfterFunc(0, done)
}

func TestSweepOfABusyNodePausesBetweenSlices(t *testing.T) {
	const delay = 200 * time.Millisecond
	s := newScript(t)
	t.Cleanup(s.Close)
	node := s.getNode("A")
	for range pacedDocumentCount {
		s.addDocument().addClient(editorClient, func() *world.Node { return node })
	}
	s.runFor(2 * time.Second)
	node.KeepBusy(delay)
	s.runFor(time.Second)
	recorder := &visitRecorder{clock: node.Environment().Clock}
	node.Do(func() { getFabric(node).Engine().Catalog().NewSweep(pacedDocumentCount, recorder).RequestPass(0) })
	s.runUntil(func() bool { return recorder.hasEnded })
	require.Greater(t, slices.Max(recorder.visitedAt)-recorder.visitedAt[0], delay/2)
}
