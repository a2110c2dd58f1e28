package simulation

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
)

var isTraced = flag.Bool("trace-script", false, "print the trace of a scripted test")

const (
	scriptDocumentID = "notes"
	anySite          = "*"
)

// script drives one document through a chosen interleaving, under the monitor. Each site has one
// node and a one-letter name, so a string is a set of sites. A to G are neighbours, in that order,
// and X to Z are on another continent. The home shard is on five further sites.
type script struct {
	*document
	t        *testing.T
	injected *injector
	rules    []*stepRule
}

type stepRule struct {
	step, from, to string
	// handle returns false to drop the frame. It is nil once the rule has ended.
	handle func(from, to *world.Node, message *wire.Message) bool
}

func newScriptConfig() clusterConfig {
	var sites []geography.Site
	addSite := func(name string, longitude float64) {
		sites = append(sites, geography.Site{Name: name, FailureDomain: name, Point: geography.Point{Longitude: longitude}})
	}
	shardPosition := location.Position(location.HomeShardKey(location.DocumentKey(scriptDocumentID)))
	for number := 0; len(sites) < 5; number++ {
		if name := fmt.Sprintf("home%d-", number); overlay.ComputeRingID(name)-shardPosition < 1<<52 {
			addSite(name, -20-float64(len(sites)))
		}
	}
	for index, name := range strings.Split("ABCDEFGXYZ", "") {
		addSite(name, []float64{0, 2, 4, 9, 11, 13, 16, 70, 72, 74}[index])
	}
	config := clusterConfig{
		sites: geography.NewMap(sites), nodeCounts: slices.Repeat([]int{1}, len(sites)), documentIDs: []string{scriptDocumentID},
	}
	config.fabric.ReplicaCount, config.fabric.Placement.Policy = 3, baseline.Static{}
	if *isTraced {
		config.trace = os.Stdout
	}
	return config
}

func newUninitializedScript(t *testing.T, config clusterConfig) *script {
	t.Parallel()
	c := newCluster(config)
	s := &script{document: c.documents[0], t: t, injected: newInjector(c)}
	c.onStep = s.applyRules
	return s
}

// newEmptyScript returns a cluster in which the document does not exist yet.
func newEmptyScript(t *testing.T, config clusterConfig) *script {
	s := newUninitializedScript(t, config)
	s.initializeCluster()
	s.runFor(3 * time.Second)
	return s
}

// newScript returns a cluster in which A owns the document, with the next sites as its other voters.
func newScript(t *testing.T, edits ...func(*clusterConfig)) *script {
	config := newScriptConfig()
	for _, edit := range edits {
		edit(&config)
	}
	s := newEmptyScript(t, config)
	s.writeAt("A")
	s.runFor(time.Second)
	require.Equal(t, "ABCDE"[:config.fabric.ReplicaCount], s.getMemberSites())
	return s
}

func useFiveReplicas(config *clusterConfig) { config.fabric.ReplicaCount = 5 }

func followEditors(config *clusterConfig) { config.fabric.Placement.Policy = nil }

func isAtSite(node *world.Node, sites string) bool {
	return sites == anySite || strings.Contains(sites, node.Self.Site)
}

func (s *script) getNodes(sites string) []*world.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes()), func(node *world.Node) bool { return !isAtSite(node, sites) })
}

func (s *script) getNode(site string) *world.Node { return s.getNodes(site)[0] }

func (s *script) getState(site string) *wire.ReplicaState {
	return getFabric(s.getNode(site)).Engine().Catalog().FindState(s.key)
}

func (s *script) isRecovering(site string) bool {
	return getFabric(s.getNode(site)).Engine().Catalog().IsRecovering(s.getState(site))
}

func (s *script) getReplica(site string) *replication.Replica {
	return getFabric(s.getNode(site)).Engine().Find(s.key)
}

func (s *script) isOwner(site string) bool {
	return s.getReplica(site) != nil && s.getReplica(site).IsOwner()
}

// getMemberSites returns the sites of the last committed configuration, in alphabetical order.
func (s *script) getMemberSites() string {
	var sites []string
	for _, member := range s.group.Configuration().GetMembers() {
		sites = append(sites, member.Node.Site)
	}
	slices.Sort(sites)
	return strings.Join(sites, "")
}

func (s *script) applyRules(step string, from, to *world.Node, message *wire.Message) bool {
	isKept := s.injected.handleStep(step, from, to, message)
	for _, rule := range s.rules {
		if rule.handle != nil && rule.step == step && isAtSite(from, rule.from) && isAtSite(to, rule.to) {
			isKept = rule.handle(from, to, message) && isKept
		}
	}
	return isKept
}

func (s *script) addRule(step, from, to string, handle func(from, to *world.Node, message *wire.Message) bool) (remove func()) {
	rule := &stepRule{step, from, to, handle}
	s.rules = append(s.rules, rule)
	return func() { rule.handle = nil }
}

func (s *script) dropStep(step, from, to string) (heal func()) {
	return s.addRule(step, from, to, func(_, _ *world.Node, _ *wire.Message) bool { return false })
}

// countSteps counts the matching messages from now on.
func (s *script) countSteps(step, from, to string) *int {
	count := new(int)
	s.addRule(step, from, to, func(_, _ *world.Node, _ *wire.Message) bool {
		*count++
		return true
	})
	return count
}

// runUntilStep returns when a matching message is in flight.
func (s *script) runUntilStep(step, from, to string) (sender, receiver *world.Node, message *wire.Message) {
	s.t.Helper()
	defer s.addRule(step, from, to, func(from, to *world.Node, sent *wire.Message) bool {
		sender, receiver, message = from, to, sent
		return true
	})()
	s.runUntil(func() bool { return message != nil })
	return sender, receiver, message
}

// closeWithoutResumption lets the owner A close the document and then restarts it, so the next request needs an election.
func (s *script) closeWithoutResumption() {
	s.runFor(30 * time.Second)
	// If the restart lost the close, A would open the document again to look for pending duties.
	s.getNode("A").Do(func() { s.getNode("A").Environment().Disk.AfterSync(func() {}) })
	s.runFor(time.Second)
	s.restartNodes(s.getNode("A"))
	s.runFor(30 * time.Second)
	require.Nil(s.t, s.getReplica("A"))
}

// partitionSites blocks both directions between two sets of sites.
func (s *script) partitionSites(sites, others string) (heal func()) {
	heal = s.Block(func(from, to *world.Node) bool {
		return isAtSite(from, sites) != isAtSite(to, sites) && (isAtSite(from, others) || isAtSite(to, others))
	}).Heal
	s.injected.addActiveFault(heal)
	return heal
}

func (s *script) restartNodes(nodes ...*world.Node) {
	onEachNode((*world.Node).CutPower, (*world.Node).Start)(s.injected, nodes)()
}

// copyDisk returns the function that restarts the site on a copy of its present disk.
func (s *script) copyDisk(site string) (rollBack func()) {
	node := s.getNode(site)
	image := node.Disk.CopyImage()
	return func() {
		s.rollBackDisk(node, image)
		node.Start()
	}
}

func (s *script) restartOnEmptyDisk(node *world.Node) {
	s.wipeDisk(node)
	node.Start()
}

func (s *script) connectClient(kind clientKind, site string) *client {
	return s.addClient(kind, func() *world.Node { return s.getNode(site) })
}

func (s *script) startWrite(site string) (isAcknowledged func() bool) {
	writer := s.connectClient(httpClient, site)
	writer.submitEdits(1, 0)
	return func() bool { return writer.AckedCount() == 1 }
}

func (s *script) writeAt(site string) (latency time.Duration) {
	s.t.Helper()
	start := s.Now()
	s.runUntil(s.startWrite(site))
	return s.Now() - start
}

// sendRequest sends request straight from one node to another, as a router does.
func (s *script) sendRequest(from, to string, request *wire.Request, done func(*wire.Response)) {
	sender, message := s.getNode(from), wire.NewRequestMessage(s.key, request)
	sender.Do(func() {
		getFabric(sender).Links().GetPeer(s.getNode(to).Self).Call(message, time.Second, func(reply *wire.Message, _ error) {
			done(reply.GetResponse())
		})
	})
}

// sendRaftMessage addresses message from the replica at one site to that at another, and sends it.
func (s *script) sendRaftMessage(from, to string, message *wire.RaftMessage) {
	message.GroupId = s.group.Configuration().GroupId
	message.From, message.To = s.getState(from).ReplicaId, s.getState(to).ReplicaId
	sender := s.getNode(from)
	sender.Do(func() {
		getFabric(sender).Links().GetPeer(s.getNode(to).Self).Send(&wire.Message{Key: s.key, Body: &wire.Message_Raft{Raft: message}})
	})
}

// startMove has the owner move the document to voters. The first is the next owner.
func (s *script) startMove(owner, voters string) {
	require.True(s.t, s.isOwner(owner))
	var plan migration.Plan
	for _, site := range strings.Split(voters, "") {
		plan.Voters = append(plan.Voters, s.getNode(site).Self)
	}
	node := s.getNode(owner)
	s.AfterFunc(0, func() {
		node.Do(func() { getFabric(node).Migrator().Move(s.getReplica(owner), plan, func(error) {}) })
	})
}

// moveTo completes a move to voters, which are in alphabetical order.
func (s *script) moveTo(owner, voters string) {
	s.t.Helper()
	s.startMove(owner, voters)
	s.runUntil(func() bool { return s.getMemberSites() == voters && s.group.IsPublished() })
}

func (s *script) requireNoViolation() {
	s.t.Helper()
	if s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func (s *script) runFor(duration time.Duration) {
	s.t.Helper()
	s.advanceTime(duration)
	s.requireNoViolation()
}

func (s *script) runUntil(condition func() bool) {
	s.t.Helper()
	isMet := s.RunUntil(checker.MaxRecoveryTime, func() bool { return s.violation != nil || condition() })
	s.requireNoViolation()
	require.True(s.t, isMet, "the condition did not hold within %v", checker.MaxRecoveryTime)
}

// healAndVerify ends every fault, and requires P5, every acknowledged edit and convergence.
func (s *script) healAndVerify() {
	s.t.Helper()
	s.rules = nil
	for _, node := range s.listAllNodes() {
		node.Disk.SetHung(false)
		node.Start()
	}
	s.injected.healAll()
	s.checkWritable(s.document)
	s.checkContents()
	s.waitForConvergence()
	s.requireNoViolation()
}
