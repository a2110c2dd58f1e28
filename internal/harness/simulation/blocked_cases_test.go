package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/placement/repair"
)

// These tests cover what clients and operators are told while a recovery has to wait.

func (s *script) takeCensus(site string) repair.Census {
	var census *repair.Census
	node := s.getNode(site)
	node.Do(func() { getFabric(node).TakeCensus(func(taken repair.Census) { census = &taken }) })
	s.runUntil(func() bool { return census != nil })
	return *census
}

func (s *script) requireBlockedRequest(site string, request *wire.Request, awaited *world.Node) {
	s.t.Helper()
	var response *wire.Response
	s.submitRequest(s.getNode(site), request, func(received *wire.Response) { response = received })
	s.runUntil(func() bool { return response != nil })
	require.Equal(s.t, wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, response.Error.GetCode(), response.Error.GetMessage())
	require.Contains(s.t, response.Error.Message, fmt.Sprintf("%q", awaited.Self.Name))
}

// In each case the recovery of B is blocked. The function returns the node to bring back.
var blockingFaults = map[string]func(s *script) *world.Node{
	"a follower is down": func(s *script) *world.Node {
		s.getNode("C").CutPower()
		s.restartNodes(s.getNode("B"))
		return s.getNode("C")
	},
	"the owner is down": func(s *script) *world.Node {
		s.getNode("A").CutPower()
		s.restartNodes(s.getNode("B"))
		return s.getNode("A")
	},
	"a follower's disk hangs": func(s *script) *world.Node {
		s.getNode("C").Disk.SetHung(true)
		s.restartNodes(s.getNode("B"))
		return s.getNode("C")
	},
	"the followers' link is cut": func(s *script) *world.Node {
		s.partitionSites("B", "C")
		s.restartNodes(s.getNodes("BC")...)
		return s.getNode("C")
	},
	"the home shard has no quorum": func(s *script) *world.Node {
		voters := s.listShardVoters()
		for _, voter := range voters[:3] {
			voter.CutPower()
		}
		s.restartNodes(s.getNodes("BC")...)
		return voters[1]
	},
	"the home shard is blocked": func(s *script) *world.Node {
		awaited := s.blockHomeShard()
		s.restartNodes(s.getNodes("ABC")...)
		return awaited
	},
}

// blockHomeShard leaves a majority running, which would recover without one voter.
func (s *script) blockHomeShard() (awaited *world.Node) {
	voters := s.listShardVoters()
	voters[3].CutPower()
	voters[4].CutPower()
	s.restartNodes(voters[:3]...)
	return voters[4]
}

func TestBlockedDocumentNamesTheNodeToBringBack(t *testing.T) {
	for name, injectFault := range blockingFaults {
		for _, entrySite := range []string{"A", "B", "X"} {
			t.Run(name+" at "+entrySite, func(t *testing.T) {
				s := newScript(t)
				awaited := injectFault(s)
				s.runFor(2 * time.Second)
				if !s.getNode(entrySite).IsRunning() {
					entrySite = "C"
				}
				s.startWrite(entrySite)
				s.runFor(time.Second)
				s.requireBlockedRequest(entrySite, wire.NewLocateRequest(), awaited)
				require.Equal(t, 1, s.takeCensus("B").BlockedReplicas)
				require.Contains(t, getFabric(s.getNode("B")).Recovery().DescribeProgress().Message, awaited.Self.Name)
				s.healAndVerify()
			})
		}
	}
}

func TestBlockedCreationNamesTheNodeToBringBack(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	awaited := s.blockHomeShard()
	s.runFor(2 * time.Second)
	s.requireBlockedRequest("A", &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}, awaited)
	s.healAndVerify()
}

func TestOwnerIsNotSafeToStopWhileItsFollowersCannotReachEachOther(t *testing.T) {
	s := newScript(t)
	heal := s.partitionSites("B", "C")
	s.runFor(5 * time.Second)
	require.Equal(t, 1, s.takeCensus("A").AtRiskGroups)
	heal()
	s.runFor(5 * time.Second)
	require.Zero(t, s.takeCensus("A").AtRiskGroups)
}

// A hears of its successor from neither voter: its link to C is cut, and B has an old disk
// and cannot recover without C.
func TestReplacedOwnerStepsDownWhenItsOnlyPeerIsRecovering(t *testing.T) {
	s := newScript(t)
	s.partitionSites("A", "C")
	former, rollBack := s.getNode("A"), s.copyDisk("B")
	former.Do(func() { getFabric(former).Links().GetPeer(s.getNode("C").Self).Probe() })
	s.runFor(time.Second)
	s.dropStep(stepAck, "B", "A")
	s.sendRaftMessage("B", "C", &wire.RaftMessage{Type: int32(raftpb.MsgTimeoutNow), Term: s.getState("C").Term})
	s.runUntil(func() bool { return s.isOwner("C") })
	s.partitionSites("B", "C")
	rollBack()
	require.True(t, s.isOwner("A"))
	// This ends before A would start to replace C, and so stop being idle.
	s.runFor(3500 * time.Millisecond)
	require.False(t, s.isOwner("A"))
	s.healAndVerify()
}
