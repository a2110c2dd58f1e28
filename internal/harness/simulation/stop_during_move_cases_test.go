package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/placement/repair"
)

var moveSteps = []string{stepAddLearners, stepEnterJoint, stepLeaveJoint, stepRemoveLearners}

func TestStopOfAllNodesEndsTheMoveOfAHomeShard(t *testing.T) {
	for _, step := range moveSteps {
		t.Run(step, func(t *testing.T) {
			s := newScript(t)
			voters := s.listShardVoters()
			s.startShardMove(s.loadShardOwner(), append(slices.Clone(voters[:4]), s.getNode("G"))...)
			s.runUntilStep(step, anySite, anySite)
			s.stopAllNodes(false)
			s.startAllExcept(voters[2])
			s.writeAt("A")
			s.healAndVerify()
		})
	}
}

func TestStopOfAllNodesEndsTheMoveOfADocument(t *testing.T) {
	for _, step := range moveSteps {
		t.Run(step, func(t *testing.T) {
			s := newScript(t)
			s.startMove("A", "DEF")
			s.runUntilStep(step, anySite, anySite)
			s.stopAllNodes(false)
			s.startAllExcept(s.getNode("E"))
			s.writeAt("A")
			s.healAndVerify()
		})
	}
}

func TestStopOfAllNodesAbandonsAMoveThatWaitsForTheHomeShard(t *testing.T) {
	s := newScript(t)
	heal := s.dropStep(stepPublish, anySite, anySite)
	s.startMove("A", "ABD")
	s.runFor(3 * time.Second)
	require.Equal(t, "ABCD", s.getMemberSites())
	s.stopAllNodes(false)
	heal()
	s.startAllExcept(s.getNode("D"))
	s.writeAt("A")
	s.healAndVerify()
}

func TestStoppingVoterWaitsForTheEndOfAMoveOnlyIfAllVotersAreStopping(t *testing.T) {
	s := newScript(t)
	countMovingGroups := func() int {
		var census *repair.Census
		s.getNode("B").Do(func() { getFabric(s.getNode("B")).TakeCensus(func(taken repair.Census) { census = &taken }) })
		s.runUntil(func() bool { return census != nil })
		return census.MovingGroups
	}
	s.dropStep(stepPublish, anySite, anySite)
	heal := s.dropStep(stepRemoveLearners, anySite, anySite)
	s.startMove("A", "ABD")
	s.runFor(time.Second)
	handOver(s.getNode("B"))
	require.Zero(t, countMovingGroups())

	for _, node := range s.Nodes() {
		handOver(node)
	}
	s.runFor(100 * time.Millisecond)
	require.Equal(t, 1, countMovingGroups())
	heal()
	for _, node := range s.getNodes("BC") {
		s.getNode("A").ResetConnections(node) // The owner repeats the dropped entry.
	}
	s.runFor(3 * time.Second)
	require.Zero(t, countMovingGroups())
	require.Equal(t, "ABC", s.getMemberSites())
}

func TestDocumentServesAfterAStopOfFourFailureDomainsWithoutOneNode(t *testing.T) {
	s := newScript(t, useFourDomains)
	absent := s.getNode("D")
	require.Contains(t, s.listShardVoters(), absent)
	s.stopAllNodes(false)
	s.startAllExcept(absent)
	isAcknowledged := s.startWrite("A")
	s.runFor(15 * time.Second)
	var symptom error
	if !isAcknowledged() {
		symptom = errors.New("the document is unavailable, although it has no replica on the absent node")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestDocumentServesWithoutOneNodeIfVotersExitDuringAMoveOfItsHomeShard(t *testing.T) {
	s := newScript(t)
	voters, owner := s.listShardVoters(), s.loadShardOwner()
	s.startShardMove(owner, append(slices.Clone(voters[:4]), s.getNode("G"))...)
	s.runUntilStep(stepAddLearners, anySite, anySite)
	followers := slices.DeleteFunc(voters, func(node *world.Node) bool { return node == owner })
	for _, node := range followers[:3] {
		isHalted := false
		node.Do(func() { getFabric(node).Halt(func() { isHalted = true }) })
		s.runUntil(func() bool { return isHalted })
		node.Crash()
	}
	s.stopAllNodes(false)
	s.startAllExcept(followers[3])
	isAcknowledged := s.startWrite("A")
	s.runFor(15 * time.Second)
	var symptom error
	if !isAcknowledged() {
		symptom = errors.New("the document is unavailable, although only one node is absent")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestDocumentServesWithoutOneNodeAfterAStopThatFollowsARemoval(t *testing.T) {
	for name, isSequential := range map[string]bool{"nodes exit together": false, "nodes exit in turn": true} {
		t.Run(name, func(t *testing.T) { checkStartAfterRemoval(t, isSequential) })
	}
}

func checkStartAfterRemoval(t *testing.T, isSequential bool) {
	s := newScript(t)
	s.dropStep(stepReserve, anySite, anySite) // The stop comes before the repair of the home shard.
	voters := slices.DeleteFunc(s.listShardVoters(), func(node *world.Node) bool { return slices.Contains(s.getNodes("ABC"), node) })
	lost, absent, operator := voters[0], voters[1], s.getNode("A")
	lost.CutPower()
	s.runFor(3 * time.Second)
	s.monitor.NoteDeclaredLost(lost, operator)
	operator.Do(func() { getFabric(operator).Membership().DeclareLost(lost.Self.Site, lost.Self.Name, nil) })
	s.runFor(time.Second)
	s.stopAllNodes(isSequential)
	s.startAllExcept(lost, absent)
	isAcknowledged := s.startWrite("A")
	s.runFor(15 * time.Second)
	var symptom error
	if !isAcknowledged() {
		symptom = errors.New("the document is unavailable, although it has no replica on the absent or the removed node")
	}
	absent.Start()
	s.writeAt("A")
	knownbug.ExpectFailure(t, symptom)
}
