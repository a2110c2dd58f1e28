package fabric_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
)

// shardLoad keeps creations in progress at many nodes, all in one home shard, whose owner is short of CPU time.
type shardLoad struct {
	*testbed.Cluster
	owner                      *world.Node
	lastNumber, completedCount int
}

func startShardLoad(t *testing.T, cpuSlowdown float64) *shardLoad {
	const siteCount = 24
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(siteCount),
		SiteRTT: func(a, b int) time.Duration { return time.Duration(5+2*max(a-b, b-a)) * time.Millisecond },
		NewProgram: testbed.NewFabricFactory(fabric.Config{
			Overlay: overlay.Config{Seeds: []string{"site0", "site1"}}, InitialShards: []int{0},
		}),
	})
	for index := range siteCount {
		c.StartNode(getSiteName(index), getSiteName(index))
	}
	require.NoError(t, c.Initialize())
	c.RunFor(20 * time.Second)
	l := &shardLoad{Cluster: c}
	for _, node := range c.Nodes() {
		require.Nil(t, c.Submit(node, l.drawID(), newCreation()).Error)
	}
	for _, node := range c.Nodes() {
		if replica := getFabric(node).Engine().Find(location.ShardKey(0)); replica != nil && replica.IsOwner() {
			l.owner = node
		}
	}
	l.owner.SetCPUSlowdown(cpuSlowdown)
	return l
}

func newCreation() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}
}

func (l *shardLoad) drawID() string {
	for {
		l.lastNumber++
		if id := strconv.Itoa(l.lastNumber); location.HomeShardIndex(location.DocumentKey(id)) == 0 {
			return id
		}
	}
}

// addCreators starts closed loops at the nodes that are distant from the owner, so that it gets no replica of their documents.
func (l *shardLoad) addCreators(count int) {
	nodes := slices.DeleteFunc(slices.Clone(l.Nodes()), func(node *world.Node) bool { return l.GetRTT(node, l.owner) < 13*time.Millisecond })
	for index := range count {
		node := nodes[index%len(nodes)]
		var createNext func()
		createNext = func() {
			id := l.drawID()
			retryRequest(node, func(done func(*wire.Response)) { getFabric(node).Service().Submit(id, newCreation(), done) }, func() {
				l.completedCount++
				createNext()
			})
		}
		node.Do(createNext)
	}
}

func (l *shardLoad) measureGoodput(duration time.Duration) float64 {
	previousCount := l.completedCount
	l.RunFor(duration)
	return float64(l.completedCount-previousCount) / duration.Seconds()
}

func TestHomeShardKeepsItsGoodputUnderAFloodOfCreations(t *testing.T) {
	t.Parallel()
	l := startShardLoad(t, 60)
	l.addCreators(60)
	l.RunFor(2 * time.Second)
	capacity := l.measureGoodput(3 * time.Second)

	l.addCreators(2500)
	l.RunFor(5 * time.Second)
	// The replicas of failed creations ask the shard for their abort after 10 to 20 s.
	for range 2 {
		require.Greater(t, l.measureGoodput(10*time.Second), 0.7*capacity)
	}
	require.Less(t, l.owner.Environment().Admission.GetDelay(admission.Read), admission.MaxDelay)
	require.True(t, getFabric(l.owner).Engine().Find(location.ShardKey(0)).IsOwner())
}

func TestLookupsAvoidASaturatedVoterOfTheHomeShard(t *testing.T) {
	t.Parallel()
	l := startShardLoad(t, 0)
	hasShard := func(node *world.Node) bool { return getFabric(node).Engine().Find(location.ShardKey(0)) != nil }
	// reader is the nearest neighbour of a follower.
	var follower, reader *world.Node
	for index, node := range l.Nodes()[1:] {
		if previous := l.Nodes()[index]; hasShard(node) && node != l.owner && !hasShard(previous) && (index == 0 || !hasShard(l.Nodes()[index-1])) {
			follower, reader = node, previous
		}
	}
	lookupCount := 0
	l.OnSend = func(_, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if to == follower && message.GetLookup() != nil {
				lookupCount++
			}
		}
		return true
	}
	countLookups := func() int {
		lookupCount = 0
		for range 20 {
			require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, l.Submit(reader, l.drawID(), wire.NewLocateRequest()).Error.GetCode())
		}
		return lookupCount
	}
	require.GreaterOrEqual(t, countLookups(), 15)
	follower.KeepBusy(800 * time.Millisecond)
	l.RunFor(2 * time.Second)
	require.LessOrEqual(t, countLookups(), 4)
}
