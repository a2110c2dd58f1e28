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

// shardLoad keeps creations in progress at many nodes, all in the first shardCount home shards, whose owner is short of CPU time.
type shardLoad struct {
	*testbed.Cluster
	owner *world.Node
	// slowNodes are short of CPU time, and no creator is within minDistance of one.
	slowNodes   []*world.Node
	minDistance time.Duration
	shardCount  int
	// isStopped ends the closed loops.
	isStopped                  bool
	lastNumber, completedCount int
}

func startShardLoad(t *testing.T, shardCount int, siteSpacing time.Duration, cpuSlowdown float64) *shardLoad {
	const siteCount = 24
	var shardIndexes []int
	for index := range shardCount {
		shardIndexes = append(shardIndexes, index)
	}
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(siteCount),
		SiteRTT: func(a, b int) time.Duration { return 5*time.Millisecond + time.Duration(max(a-b, b-a))*siteSpacing },
		NewProgram: testbed.NewFabricFactory(fabric.Config{
			Overlay: overlay.Config{Seeds: []string{"site0", "site1"}}, InitialShards: shardIndexes,
		}),
	})
	for index := range siteCount {
		c.StartNode(getSiteName(index), getSiteName(index))
	}
	require.NoError(t, c.Initialize())
	c.RunFor(20 * time.Second)
	l := &shardLoad{Cluster: c, shardCount: shardCount, minDistance: 8 * time.Millisecond}
	for _, node := range c.Nodes() {
		require.Nil(t, c.Submit(node, l.drawID(), newCreation()).Error)
	}
	for _, node := range c.Nodes() {
		if replica := getFabric(node).Engine().Find(location.ShardKey(0)); replica != nil && replica.IsOwner() {
			l.owner = node
		}
	}
	l.owner.SetCPUSlowdown(cpuSlowdown)
	l.slowNodes = []*world.Node{l.owner}
	return l
}

func newCreation() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}
}

func (l *shardLoad) drawID() string {
	for {
		l.lastNumber++
		if id := strconv.Itoa(l.lastNumber); location.HomeShardIndex(location.DocumentKey(id)) < l.shardCount {
			return id
		}
	}
}

// addCreators starts closed loops at the nodes that are distant from the owner, so that it gets no replica of their documents.
func (l *shardLoad) addCreators(count int) {
	nodes := slices.DeleteFunc(slices.Clone(l.Nodes()), func(node *world.Node) bool {
		return slices.ContainsFunc(l.slowNodes, func(slow *world.Node) bool { return l.GetRTT(node, slow) < 5*time.Millisecond+l.minDistance })
	})
	for index := range count {
		node := nodes[index%len(nodes)]
		var createNext func()
		createNext = func() {
			id := l.drawID()
			retryRequest(node, func(done func(*wire.Response)) { getFabric(node).Service().Submit(id, newCreation(), done) }, func() {
				if l.completedCount++; !l.isStopped {
					createNext()
				}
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
	l := startShardLoad(t, 1, 2*time.Millisecond, 60)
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

// countOwnedShards returns how many shards node owns, and the sum of the terms of its replicas.
func (l *shardLoad) countOwnedShards(node *world.Node) (ownedCount int, termSum uint64) {
	for index := range l.shardCount {
		replica := getFabric(node).Engine().Find(location.ShardKey(index))
		if termSum += replica.Term(); replica.IsOwner() {
			ownedCount++
		}
	}
	return ownedCount, termSum
}

func TestBusyOwnerHandsHomeShardsOverUntilTheLoadEnds(t *testing.T) {
	t.Parallel()
	const shardCount = 16
	l := startShardLoad(t, shardCount, 12*time.Millisecond, 60)
	l.RunFor(40 * time.Second)
	ownedCount, initialTermSum := l.countOwnedShards(l.owner)
	require.Equal(t, shardCount, ownedCount)
	l.slowNodes = slices.DeleteFunc(slices.Clone(l.Nodes()), func(node *world.Node) bool {
		return getFabric(node).Engine().Find(location.ShardKey(0)) == nil
	})
	for _, voter := range l.slowNodes {
		voter.SetCPUSlowdown(60)
	}
	remoteVoter := l.slowNodes[0]
	l.minDistance = 25 * time.Millisecond
	l.addCreators(200)
	l.RunFor(time.Second)
	initialGoodput := l.measureGoodput(2 * time.Second)

	l.RunFor(30 * time.Second)
	require.Greater(t, l.measureGoodput(20*time.Second), 1.4*initialGoodput)
	ownedCount, termSum := l.countOwnedShards(remoteVoter)
	require.Positive(t, ownedCount)
	require.LessOrEqual(t, termSum-initialTermSum, uint64(shardCount+8), "shards must not keep changing their owners")

	l.isStopped = true
	l.RunFor(80 * time.Second)
	ownedCount, _ = l.countOwnedShards(remoteVoter)
	require.Zero(t, ownedCount)
}

func TestLookupsAvoidASaturatedVoterOfTheHomeShard(t *testing.T) {
	t.Parallel()
	l := startShardLoad(t, 1, 2*time.Millisecond, 0)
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
