package revocation_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/revocation"
	"github.com/bivane/fabric/internal/node/fabric"
)

const maxTokenLifetime = time.Hour

// revokedAt is the Observer of one boot. Its keys are a subject and a prefix.
type revokedAt map[[2]string]int64

func (r revokedAt) AddRevocation(subject, prefix string, at int64) {
	r[[2]string{subject, prefix}] = at
}
func (r revokedAt) RemoveRevocation(subject, prefix string) { delete(r, [2]string{subject, prefix}) }

type cluster struct {
	*testbed.Cluster
	observers map[*world.Node]revokedAt
}

func startCluster(t *testing.T, siteCount int) *cluster {
	t.Parallel()
	c := &cluster{observers: map[*world.Node]revokedAt{}}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(siteCount),
		SiteRTT: func(a, b int) time.Duration {
			return time.Duration(max(a-b, b-a)) * 300 * time.Millisecond / time.Duration(siteCount)
		},
		NewProgram: func(node *world.Node, env *host.Environment) world.Program {
			c.observers[node] = revokedAt{}
			started := fabric.New(env, fabric.Config{
				Overlay: overlay.Config{Seeds: []string{"site0-0"}}, InitialShards: []int{0}, Revocations: c.observers[node],
			})
			started.Revocations().SetTime(env.Clock.WallTime(), maxTokenLifetime)
			return started
		},
	})
	for index := range 2 * siteCount {
		site := testbed.FormatSiteName(index / 2)
		c.StartNode(fmt.Sprintf("%s-%d", site, index%2), site)
	}
	c.RunFor(10 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(10 * time.Second)
	return c
}

func (c *cluster) revokeSubject(node *world.Node, subject string, tenant uint32) *wire.Error {
	return c.Submit(node, "team/", &wire.Request{Tenant: tenant, Operation: &wire.Request_Revoke{Revoke: &wire.Revoke{Subject: subject}}}).Error
}

func (c *cluster) haveAll(nodes []*world.Node, count int) func() bool {
	return func() bool {
		return !slices.ContainsFunc(nodes, func(node *world.Node) bool { return len(c.observers[node]) != count })
	}
}

func TestRevocationReachesEveryNodeAndThoseThatReturn(t *testing.T) {
	c := startCluster(t, 40)
	nodes := c.Nodes()
	partition := c.Isolate(nodes[:2]...)
	nodes[2].Crash()
	c.RunFor(20 * time.Second)

	startedAt := c.Now()
	require.Nil(t, c.revokeSubject(nodes[79], "ann", 1))
	require.True(t, c.RunUntil(startedAt+5*time.Second-c.Now(), c.haveAll(nodes[3:], 1)))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, c.revokeSubject(nodes[0], "bob", 1).GetCode(), "no other failure domain has it")

	c.RunFor(time.Minute)
	partition.Heal()
	nodes[2].Start()
	require.True(t, c.RunUntil(15*time.Second, c.haveAll(nodes, 2)))

	for _, node := range nodes {
		node.Crash()
	}
	nodes[40].Start()
	c.RunFor(time.Second)
	require.Contains(t, c.observers[nodes[40]], [2]string{"ann", "team/"})
}

func TestExpiredRevocationIsDeletedAndDoesNotReturnFromAnOldDisk(t *testing.T) {
	c := startCluster(t, 5)
	nodes := c.Nodes()
	require.Nil(t, c.revokeSubject(nodes[0], "ann", 1))
	require.True(t, c.RunUntil(5*time.Second, c.haveAll(nodes, 1)))
	advanceTime := func(offset time.Duration) {
		for _, node := range nodes[1:] {
			node.Do(func() {
				testbed.GetFabric(node).Revocations().SetTime(node.Environment().Clock.WallTime().Add(offset), maxTokenLifetime)
			})
		}
		c.RunFor(time.Second)
	}
	advanceTime(maxTokenLifetime + 5*time.Minute)
	require.True(t, c.haveAll(nodes, 1)())
	advanceTime(maxTokenLifetime + 21*time.Minute)
	require.True(t, c.haveAll(nodes[1:], 0)())

	nodes[0].Crash()
	nodes[0].Start()
	c.RunFor(10 * time.Second)
	require.Len(t, c.observers[nodes[0]], 1)
	require.True(t, c.haveAll(nodes[1:], 0)())
}

func TestOneTenantCannotFillTheTable(t *testing.T) {
	c := startCluster(t, 5)
	node, refusals := c.Nodes()[0], map[wire.ErrorCode]int{}
	node.Do(func() {
		for index := range revocation.MaxCount/2 + 10 {
			request := &wire.Revoke{Subject: fmt.Sprint("user-", index)}
			testbed.GetFabric(node).Revocations().Revoke(request, "team/", 1, func(failure *wire.Error) { refusals[failure.GetCode()]++ })
		}
	})
	require.True(t, c.RunUntil(10*time.Second, c.haveAll(c.Nodes(), revocation.MaxCount/2)))
	require.Equal(t, 10, refusals[wire.ErrorCode_ERROR_CODE_TOO_MANY_REVOCATIONS])
	require.Nil(t, c.revokeSubject(c.Nodes()[5], "user-0", 1), "a repetition needs no new entry")
	require.Nil(t, c.revokeSubject(c.Nodes()[5], "ann", 2))
}

func TestManyTenantsShareTheLimitOfTheTable(t *testing.T) {
	c := startCluster(t, 3)
	node, results := c.Nodes()[0], map[wire.ErrorCode]int{}
	node.Do(func() {
		for tenant := range uint32(revocation.MaxCount + 10) {
			request := &wire.Revoke{Subject: "ann"}
			testbed.GetFabric(node).Revocations().Revoke(request, fmt.Sprint(tenant, "/"), tenant, func(failure *wire.Error) { results[failure.GetCode()]++ })
		}
	})
	require.True(t, c.RunUntil(10*time.Second, c.haveAll(c.Nodes(), revocation.MaxCount)))
	require.Equal(t, 10, results[wire.ErrorCode_ERROR_CODE_TOO_MANY_REVOCATIONS])
}

func TestMalformedOrFutureRevocationIsNotStored(t *testing.T) {
	c := startCluster(t, 5)
	node := c.Nodes()[0]
	node.Do(func() {
		now, tenant := uint64(node.Environment().Clock.WallTime().Unix()), make([]byte, 4)
		testbed.GetFabric(node).Links().Revocations().MergeEntries(
			&wire.ClusterEntry{Key: "9:ann", Version: now, Value: tenant}, &wire.ClusterEntry{Key: "-1:ann", Version: now, Value: tenant},
			&wire.ClusterEntry{Key: "3:ann", Version: now}, &wire.ClusterEntry{Key: "3:bob", Version: now + 3600, Value: tenant},
			&wire.ClusterEntry{Key: "3:eve", Version: now, Value: tenant})
	})
	c.RunFor(time.Second)
	require.Len(t, c.observers[node], 1)
	require.Contains(t, c.observers[node], [2]string{"eve", ""})
}

func findDocumentOfFirstShard() string {
	documentID := "team/0"
	for index := 1; location.HomeShardIndex(location.DocumentKey(documentID)) != 0; index++ {
		documentID = fmt.Sprint("team/", index)
	}
	return documentID
}

func newAppend(clientSeq uint64, issuedAt int64) *wire.Request {
	edits := &wire.Append{ClientId: "editor", Subject: "ann", TokenIssuedAt: issuedAt, FirstClientSeq: clientSeq, Edits: [][]byte{fmt.Append(nil, issuedAt)}}
	return &wire.Request{Operation: &wire.Request_Append{Append: edits}}
}

func TestEditThatWaitedAtAnIsolatedNodeIsRefusedAfterARevocation(t *testing.T) {
	c := startCluster(t, 5)
	nodes, documentID := c.Nodes(), findDocumentOfFirstShard()
	getTime := func() (unixTime int64) {
		nodes[9].Do(func() { unixTime = nodes[9].Environment().Clock.WallTime().Unix() })
		return unixTime
	}
	issuedAt := getTime()
	require.Nil(t, c.Submit(nodes[9], documentID, newAppend(1, issuedAt)).Error)
	partition := c.Isolate(nodes[:2]...)
	require.Nil(t, c.revokeSubject(nodes[9], "ann", 1))
	require.Empty(t, c.observers[nodes[0]], "the gateway would refuse the edit")
	var response *wire.Response
	testbed.ConnectTo(nodes[0]).Submit(documentID, newAppend(2, issuedAt), func(answer *wire.Response) { response = answer })
	partition.Heal()
	require.True(t, c.RunUntil(time.Minute, func() bool { return response != nil }))
	require.Contains(t, response.Error.GetMessage(), "has a revocation")
	require.True(t, response.Error.IsRetryable())
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1}}},
		{Operation: &wire.Request_Move{Move: &wire.Move{Site: nodes[0].Self.Site}}},
		{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}},
	} {
		request.SetToken("ann", issuedAt)
		require.Contains(t, c.Submit(nodes[0], documentID, request).Error.GetMessage(), "has a revocation")
	}

	require.Nil(t, c.Submit(nodes[0], documentID, newAppend(2, getTime())).Error, "a new token stores other content under that client_seq")
}

// journal/bugs/revocation-has-gaps.md
func TestIsolatedOwnerStoresNoEditAfterARevocation(t *testing.T) {
	c := startCluster(t, 5)
	nodes, documentID := c.Nodes(), findDocumentOfFirstShard()
	require.Nil(t, c.Submit(nodes[0], documentID, newAppend(1, 1)).Error)
	c.Isolate(nodes[:6]...)
	require.Nil(t, c.revokeSubject(nodes[9], "ann", 1))
	var symptom error
	if c.Submit(nodes[0], documentID, newAppend(2, 1)).Error == nil {
		symptom = errors.New("the owner has stored an edit that was made after the answer to the revocation")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/decisions/stolen-machine.md
func TestOneNodeCannotFillTheTable(t *testing.T) {
	c := startCluster(t, 3)
	stolenNode := c.Nodes()[0]
	stolenNode.Do(func() {
		for tenant := range uint32(revocation.MaxCount) {
			testbed.GetFabric(stolenNode).Revocations().Revoke(&wire.Revoke{Subject: "ann"}, fmt.Sprint(tenant, "/"), tenant, func(*wire.Error) {})
		}
	})
	c.RunFor(10 * time.Second)
	var symptom error
	if failure := c.revokeSubject(c.Nodes()[5], "bob", revocation.MaxCount+1); failure != nil {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_TOO_MANY_REVOCATIONS, failure.Code)
		symptom = errors.New(failure.Message)
	}
	knownbug.ExpectFailure(t, symptom)
}
