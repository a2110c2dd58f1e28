package signing_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/signing"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/operations"
)

const siteCount = 6

var getFabric = testbed.GetFabric

// cluster has one node at each site, and none of them has the authority's key.
type cluster struct {
	*testbed.Cluster
	t *testing.T
	// thief is the node that misbehaves, victim the one that it names, and witness a third.
	thief, victim, witness *world.Node
}

func startCluster(t *testing.T, config fabric.Config) *cluster {
	t.Parallel()
	c := &cluster{t: t}
	config.Overlay, config.InitialShards = overlay.Config{Seeds: []string{"site0-0"}}, []int{0}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(siteCount), SiteRTT: func(int, int) time.Duration { return 10 * time.Millisecond },
		NewProgram: func(node *world.Node, env *host.Environment) world.Program {
			env.Signer = world.Signer{Self: node.Self, Certificate: node.Certificate, LacksAuthorityKey: true}
			return fabric.New(env, config)
		},
	})
	for index := range siteCount {
		c.addNode(index, 0)
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(5 * time.Second)
	c.witness, c.victim, c.thief = c.Nodes()[0], c.Nodes()[1], c.Nodes()[2]
	return c
}

func (c *cluster) addNode(siteIndex, index int) *world.Node {
	site := testbed.FormatSiteName(siteIndex)
	return c.StartNode(fmt.Sprintf("%s-%d", site, index), site)
}

func getEntry(node *world.Node, key string) *wire.ClusterEntry {
	return getFabric(node).Membership().GetEntry(key)
}

func (c *cluster) getClusterID() uint64 { return getFabric(c.witness).Membership().ClusterID() }

// signAsThief returns entry with a valid signature of the thief's own key.
func (c *cluster) signAsThief(entry *wire.ClusterEntry) *wire.ClusterEntry {
	return signing.SignEntry(0, entry, c.thief.Environment().Signer.SignAsNode)
}

func (c *cluster) mergeAtThief(entry *wire.ClusterEntry) {
	c.thief.Do(func() { getFabric(c.thief).Membership().MergeEntries(entry) })
	c.RunFor(5 * time.Second)
}

func (c *cluster) runOnce(node *world.Node, command func(*operations.Manager, func(error))) (result error) {
	isDone := false
	node.Do(func() { command(getFabric(node).Operations(), func(err error) { result, isDone = err, true }) })
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return isDone }))
	return result
}

// runSigned requires that command is refused without an operator's signature, and repeats it with one.
func (c *cluster) runSigned(node *world.Node, command func(*operations.Manager, func(error))) (signed []*wire.ClusterEntry) {
	c.t.Helper()
	missing, isMissing := errors.AsType[*signing.MissingError](c.runOnce(node, command))
	require.True(c.t, isMissing)
	for _, entry := range missing.Entries {
		signed = append(signed, signing.SignEntry(missing.ClusterID, entry, world.SignAsAuthority))
	}
	release, err := getFabric(node).Links().Guard().AddApprovals(signed)
	require.NoError(c.t, err)
	defer release()
	require.NoError(c.t, c.runOnce(node, command))
	return signed
}

// callFromThief returns the reply to message, or nil.
func (c *cluster) callFromThief(to *world.Node, message *wire.Message) (reply *wire.Message) {
	c.thief.Do(func() {
		getFabric(c.thief).Links().GetPeer(to.Self).Call(message, time.Second, func(received *wire.Message, _ error) { reply = received })
	})
	c.RunFor(2 * time.Second)
	return reply
}

func (c *cluster) requireServing(node *world.Node) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(30*time.Second, getFabric(node).IsReady))
	require.Nil(c.t, c.callPeer(node, c.witness))
}

// callPeer returns nil if to answers from.
func (c *cluster) callPeer(from, to *world.Node) (result error) {
	from.Do(func() {
		probe := &wire.Message{Body: &wire.Message_OperatorRequest{OperatorRequest: &wire.OperatorRequest{}}}
		getFabric(from).Links().GetPeer(to.Self).Call(probe, time.Second, func(_ *wire.Message, err error) { result = err })
	})
	c.RunFor(2 * time.Second)
	return result
}
