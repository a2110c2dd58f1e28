package replication

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/storage/memory"
)

// fixture is replica 1 of a group of three voters. The test plays the other two.
type fixture struct {
	*Replica
	host *fixtureHost
}

// fixtureHost records what the replica sends and ignores its other effects. The embedded interfaces
// are nil, so a call that no test expects panics.
type fixtureHost struct {
	Handler
	Registry
	StateMachine
	host.Network
	connectionCount host.ConnectionID
	onApplied       func()
	lastSyncID      uint64
	sent            []*wire.RaftMessage
	// These count the calls of the store's Get and Set.
	readCount, writeCount int
}

type countingStore struct {
	host.Store
	counts *fixtureHost
}

func (s countingStore) Get(key []byte) ([]byte, bool) {
	s.counts.readCount++
	return s.Store.Get(key)
}

func (s countingStore) Set(key, value []byte) {
	s.counts.writeCount++
	s.Store.Set(key, value)
}

type fixtureLinkHandler struct{ link.Handler }

func (fixtureLinkHandler) FillPiggyback(*link.Peer) *wire.Piggyback { return nil }

func (h *fixtureHost) NewStateMachine(*Replica) StateMachine             { return h }
func (*fixtureHost) HandleElected(string, *wire.ReplicaState)            {}
func (*fixtureHost) HandleApply(string, *wire.ReplicaState, *wire.Entry) {}
func (*fixtureHost) HandleOwnershipStart(*Replica, *wire.Record)         {}
func (*fixtureHost) HandleOwnershipStop(*Replica)                        {}
func (*fixtureHost) HandleOwnerChange(*Replica)                          {}
func (*fixtureHost) HandleRecord(string, *wire.Record)                   {}
func (*fixtureHost) HandleUnload(string, *wire.ReplicaState)             {}
func (*fixtureHost) HandleMemberBehind(string, *link.Peer)               {}
func (*fixtureHost) HasRevivedHomeShard(string) bool                     { return false }
func (*fixtureHost) IsVoid(string) bool                                  { return false }
func (*fixtureHost) Apply(*wire.Entry)                                   {}
func (h *fixtureHost) NotifyApplied()                                    { h.onApplied() }
func (*fixtureHost) Checkpoint()                                         {}
func (*fixtureHost) Flush()                                              {}
func (*fixtureHost) StopOwnership()                                      {}

func (h *fixtureHost) TuneForBulk(host.ConnectionID) {}

func (h *fixtureHost) CountLostPackets(host.ConnectionID) int { return 0 }

func (h *fixtureHost) SetPacingRate(host.ConnectionID, int) {}

func (h *fixtureHost) Dial(string) host.ConnectionID {
	h.connectionCount++
	return h.connectionCount
}

func (h *fixtureHost) Send(_ host.ConnectionID, frame *wire.Frame) int {
	for _, message := range frame.Messages {
		h.sent = append(h.sent, message.GetRaft().CloneVT())
	}
	return frame.SizeVT()
}

func newMember(replicaID uint64, role wire.Role) *wire.Member {
	name := fmt.Sprint("node-", replicaID)
	return &wire.Member{ReplicaId: replicaID, Role: role, BootId: 1, Node: &wire.Node{Name: name, Site: name, FailureDomain: name, Address: name}}
}

func newFixture(t *testing.T) fixture {
	h, clock := &fixtureHost{onApplied: func() {}}, host.NewClock(time.Time{})
	configuration := &wire.Configuration{GroupId: 7, Term: 1, Index: 1, NextReplicaId: 4}
	for replicaID := range uint64(3) {
		configuration.Members = append(configuration.Members, newMember(replicaID+1, wire.Role_ROLE_VOTER))
	}
	env := &host.Environment{
		Admission: admission.New(admission.Config{Clock: clock, Now: clock.Now, Wake: func() {}}),
		Self:      configuration.Members[0].Node, BootID: 1, Clock: clock, Random: rand.New(rand.NewPCG(1, 1)), Network: h,
		Disk: host.NewDisk(countingStore{memory.New(func(syncID uint64) { h.lastSyncID = syncID }), h}, clock), Logger: slog.New(slog.DiscardHandler),
		Signer: world.Signer{Self: configuration.Members[0].Node},
	}
	engine := NewEngine(env, link.NewManager(env, fixtureLinkHandler{}), h, h)
	key := location.DocumentKey("notes")
	require.NoError(t, engine.Prepare(&wire.KeyedRecord{Key: key, Record: &wire.Record{Epoch: 1, OwnerId: 1, Configuration: configuration}}))
	return fixture{engine.LoadGroup(key, configuration.GroupId), h}
}

// endTurn starts the turn's sync, and returns the messages sent since its last call.
func (f fixture) endTurn() []*wire.RaftMessage {
	f.host.sent = nil
	for hasWork := true; hasWork; {
		hasWork = f.engine.Flush()
	}
	f.engine.env.Disk.Flush()
	f.engine.links.Flush()
	return f.host.sent
}

// syncDisk ends the turn, and returns the messages that its sync releases.
func (f fixture) syncDisk() []*wire.RaftMessage {
	f.endTurn()
	f.engine.env.Disk.HandleSynced(f.host.lastSyncID)
	return f.endTurn()
}

func (f fixture) receiveMessage(messageType raftpb.MessageType, message *wire.RaftMessage) {
	message.Type, message.GroupId, message.To = int32(messageType), f.Configuration().GroupId, f.ID()
	f.engine.HandleRaftMessage(f.endpoints.findByID(message.From).peer, f.key, message)
}

func (f fixture) receiveAcknowledgement(from, index uint64) {
	f.receiveMessage(raftpb.MsgAppResp, &wire.RaftMessage{From: from, Term: f.Term(), Index: index})
}

// winElection makes the replica the leader of the next term, with its first entry synced.
func (f fixture) winElection() {
	f.election.campaignWithoutPreVote()
	f.syncDisk()
	f.receiveMessage(raftpb.MsgVoteResp, &wire.RaftMessage{From: 2, Term: f.Term()})
	f.syncDisk()
}

func newOwnerFixture(t *testing.T) fixture {
	f := newFixture(t)
	f.winElection()
	f.receiveAcknowledgement(2, f.log.Last().Index)
	require.True(t, f.IsOwner())
	f.endTurn()
	return f
}
