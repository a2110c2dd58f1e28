package signing_test

import (
	"math"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/signing"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/operations"
)

func TestForgedEntryReachesNoOtherNode(t *testing.T) {
	shardKey := location.ShardKey(0)
	record := disk.Encode(&wire.Record{Configuration: &wire.Configuration{Generation: 7}})
	for name, forged := range map[string]*wire.ClusterEntry{
		"site removal":     membership.NewRemovalEntry("site1", ""),
		"node removal":     membership.NewRemovalEntry("", "site1-0"),
		"revocation":       {Key: signing.RevocationPrefix + "site1-0", Version: 1},
		"drain":            operations.NewOldestDrainEntry("site1-0"),
		"boot":             {Key: "boot/site1-0", Version: math.MaxUint64, Value: []byte("12345678site1\x00nowhere")},
		"other site":       {Key: "boot/site1-0", Version: 1, Value: []byte("\xff\xff\xff\xff\xff\xff\xff\xffother\x00nowhere")},
		"future node":      {Key: "boot/ghost", Version: 2, Value: []byte("12345678site1\x00nowhere")},
		"failure domain":   {Key: "domain/site1", Version: 99, Value: []byte("other")},
		"replicas":         {Key: "replicas/site1-0", Version: 1, Value: []byte("5 site1")},
		"revival":          {Key: "revival/" + shardKey, Version: 7},
		"revived record":   {Key: "revived-record/" + shardKey, Version: 7, Value: record},
		"revival order":    {Key: signing.RevivalOrderPrefix + shardKey, Version: 7},
		"foreign archiver": {Key: "archiver/site1-0", Version: 1, Value: disk.Encode(&wire.Archiver{Node: &wire.Node{Name: "site1-0"}})},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, fabric.Config{})
			before := getEntry(c.witness, forged.Key)
			for _, entry := range []*wire.ClusterEntry{forged, c.signAsThief(forged), signing.SignEntry(c.getClusterID()+2, forged, world.SignAsAuthority)} {
				c.witness.Do(func() { _ = getFabric(c.witness).Links().State().MergeReceived(entry) })
				c.RunFor(time.Millisecond)
				require.Same(t, before, getEntry(c.witness, forged.Key))
			}
			c.mergeAtThief(c.signAsThief(forged))
			for _, node := range c.Nodes() {
				require.True(t, node == c.thief || clusterstate.CompareEntries(before, getEntry(node, forged.Key)) == 0, node)
			}
			c.requireServing(c.victim)
		})
	}
}

func TestNodeRefutesAForgedDescriptorOfAnyVersion(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	ring := getFabric(c.witness).Overlay()
	isDraining := func() bool { return ring.PeekSite("site1").Nodes()[0].Draining }
	for version, isMerged := range map[uint64]bool{math.MaxUint64: false, 1<<40 + uint64(c.witness.Environment().Clock.WallTime().UnixMilli()): true} {
		list := &wire.NodeList{Nodes: []*wire.NodeDescriptor{{Name: "site1-0", Address: c.victim.Self.Address, Draining: true, Version: version}}}
		report := &wire.SiteReport{Name: "site1", FailureDomain: c.victim.Self.FailureDomain, NodeList: snappy.Encode(nil, disk.Encode(list))}
		c.witness.Do(func() {
			ring.HandlePiggyback(getFabric(c.witness).Links().GetPeer(c.thief.Self), &wire.Piggyback{Sites: []*wire.SiteReport{report}})
			require.Equal(t, isMerged, isDraining())
		})
		c.RunFor(time.Millisecond)
		require.True(t, c.RunUntil(5*time.Minute, func() bool { return !isDraining() }))
	}
}

func TestFirstBootIsUnsignedAndItsForgeryCostsOneRestart(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	const key, highestID = "boot/site1-0", "\xff\xff\xff\xff\xff\xff\xff\xff"
	require.Nil(t, getEntry(c.witness, key).Signature, "a founder's signature would be sent to every other founder")
	// The victim cannot tell this from the first boot of an earlier disk.
	c.mergeAtThief(&wire.ClusterEntry{Key: key, Version: 1, Value: []byte(highestID + "site1\x00nowhere")})
	require.True(t, c.RunUntil(time.Minute, func() bool { return getEntry(c.witness, key).Version == 2 }))
	c.requireServing(c.victim)
	require.NotNil(t, getEntry(c.witness, key).Signature)
}

func TestJoiningNodeMakesNoUnsignedRemoval(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	joiner := c.addNode(3, 1)
	remove := func(manager *operations.Manager, done func(error)) {
		manager.Remove(&wire.Target{Site: "site1"}, operations.RemoveForced, done)
	}
	require.ErrorContains(t, c.runOnce(joiner, remove), "no cluster")
	require.True(t, c.RunUntil(time.Minute, func() bool { return getFabric(joiner).Membership().ClusterID() != 0 }))
	require.False(t, joiner.Environment().ClusterVersion.IsFinalized())
	c.runSigned(joiner, remove)
	c.requireServing(joiner)
	require.True(t, getFabric(c.witness).Membership().IsLost(c.victim.Self))
}

func TestMalformedEntryIsRefusedAlthoughItsNodeHasSignedIt(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	for _, entry := range []*wire.ClusterEntry{{Key: "boot/site2-0", Version: 9}, {Key: "boot/new"}, {Key: "archiver/site2-0", Value: []byte{0xff}}} {
		require.ErrorContains(t, getFabric(c.witness).Links().State().MergeReceived(c.signAsThief(entry)), "malformed")
	}
}

func TestNodeHandlesNoMessageOfAPeerWhoseRemovalItCannotVerify(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	c.mergeAtThief(membership.NewRemovalEntry("", "site1-0"))
	require.Error(t, c.callPeer(c.thief, c.witness))
	sentBytes := c.thief.SentBytes
	c.RunFor(10 * time.Second)
	require.Less(t, c.thief.SentBytes-sentBytes, 100_000, "the refused node dials with backoff")

	// An operator has in fact removed the node, at a site that missed the finalization.
	c.runSigned(c.thief, (*operations.Manager).EndorseState)
	c.RunFor(15 * time.Second) // The other nodes refuse its hellos for a while.
	c.requireServing(c.thief)
	require.True(t, getFabric(c.witness).Membership().IsLost(c.victim.Self))
}

func newOperatorMessage(request *wire.OperatorRequest) *wire.Message {
	return &wire.Message{Body: &wire.Message_OperatorRequest{OperatorRequest: request}}
}

func TestPeerCannotRemoveOrDrainWithoutItsOrder(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	target := &wire.Target{Site: "site1"}
	setDraining := func(isDraining bool) *wire.ClusterEntry {
		return c.runSigned(c.witness, func(manager *operations.Manager, done func(error)) {
			manager.SetDraining(target, isDraining, func(_ *wire.Target, err error) { done(err) })
		})[0]
	}
	drainOrder := setDraining(true)
	require.True(t, getFabric(c.victim).Overlay().LocalNode().Draining)
	cancelOrder := setDraining(false)
	otherRemoval := signing.SignEntry(c.getClusterID(), membership.NewRemovalEntry("site5", ""), world.SignAsAuthority)
	for _, order := range []*wire.ClusterEntry{nil, drainOrder, cancelOrder, otherRemoval, c.signAsThief(membership.NewRemovalEntry("site1", ""))} {
		for _, request := range []*wire.OperatorRequest{{Draining: new(true), Order: order}, {Remove: target, Order: order}} {
			require.ErrorContains(t, wire.CheckOutcome(c.callFromThief(c.victim, newOperatorMessage(request)), nil), "refused")
		}
	}
	require.False(t, getFabric(c.victim).Overlay().LocalNode().Draining)
	require.Empty(t, getFabric(c.victim).Membership().State().LostSites)

	c.runSigned(c.witness, func(manager *operations.Manager, done func(error)) {
		manager.Remove(target, operations.RemoveForced, done)
	})
	joiner := c.addNode(3, 1)
	c.requireServing(joiner)
	require.True(t, getFabric(joiner).Membership().IsLost(c.victim.Self))
}

func TestPeerCannotReviveWithoutAnOrder(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	key := location.ShardKey(0)
	order := signing.SignEntry(c.getClusterID(), &wire.ClusterEntry{Key: signing.RevivalOrderPrefix + key, Version: 7}, world.SignAsAuthority)
	for _, request := range []*wire.Revive{{Generation: 7}, {Generation: 8, Order: order}, {Generation: 7, Order: c.signAsThief(order)}} {
		reply := c.callFromThief(c.victim, &wire.Message{Key: key, Body: &wire.Message_Revive{Revive: request}})
		require.Contains(t, reply.GetResponse().GetError().GetMessage(), "has signed the revival")
	}
}

func TestFinalizationNeedsAnOperatorAndEndorsesEarlierEntries(t *testing.T) {
	c := startCluster(t, fabric.Config{StartsUnfinalized: true})
	lost := c.addNode(3, 1)
	c.requireServing(lost)
	lost.Crash()
	require.NoError(t, c.runOnce(c.witness, func(manager *operations.Manager, done func(error)) {
		manager.Remove(&wire.Target{Node: lost.Self.Name}, operations.RemoveForced, done)
	}), "release 0.3.0 signs no removal")
	finalization := &wire.ClusterEntry{Key: signing.FormatVersionKey(c.getClusterID()), Version: 5}
	require.Error(t, getFabric(c.witness).Links().State().MergeReceived(c.signAsThief(finalization)))

	c.RunFor(time.Minute)
	bootID := c.victim.Environment().BootID
	c.runSigned(c.witness, (*operations.Manager).FinalizeUpgrade)
	joiner := c.addNode(4, 1)
	c.requireServing(joiner)
	require.True(t, joiner.Environment().ClusterVersion.IsFinalized())
	require.True(t, getFabric(joiner).Membership().IsLost(lost.Self))
	require.Equal(t, bootID, c.victim.Environment().BootID, "an endorsement of its boot does not supersede a node")
	require.NoError(t, getFabric(c.victim).Membership().CheckOwnAdmission())
}

func TestNodeSignsItsOwnEntryThatTheFinalizationHasMissed(t *testing.T) {
	c := startCluster(t, fabric.Config{StartsUnfinalized: true})
	partition := c.Isolate(c.victim)
	unsigned := &wire.ClusterEntry{Key: "replicas/" + c.victim.Self.Name, Version: 1, Value: []byte("3 " + c.victim.Self.Site)}
	c.victim.Do(func() { require.NoError(t, getFabric(c.victim).Links().State().MergeReceived(unsigned)) })
	c.RunFor(time.Second)
	c.victim.CutPower()
	c.RunFor(time.Minute)
	c.runSigned(c.witness, (*operations.Manager).FinalizeUpgrade)
	require.Nil(t, getEntry(c.witness, unsigned.Key))

	partition.Heal()
	c.victim.Start()
	c.requireServing(c.victim)
	require.Equal(t, unsigned.Value, getEntry(c.witness, unsigned.Key).GetValue())
}

func TestHomeShardWithManyRepairsAnnouncesNoRevival(t *testing.T) {
	c, key := startCluster(t, fabric.Config{}), location.ShardKey(0)
	c.RunFor(time.Minute)
	var owner *world.Node
	for _, node := range c.Nodes() {
		if shard := getFabric(node).Engine().Find(key); shard != nil && shard.IsOwner() {
			owner = node
			node.Do(func() {
				shard.ProposeConfiguration(func(next *wire.Configuration) { next.NextReplicaId += location.ReplicaIDGap }, func(bool) {})
			})
		}
	}
	c.RunFor(time.Second)
	owner.Crash()
	owner.Start()
	c.RunFor(time.Minute)
	for _, node := range c.Nodes() {
		c.requireServing(node)
		require.Nil(t, getEntry(node, "revival/"+key))
	}
}

func TestRevokedCertificateLosesItsConnectionsAndALaterOneIsAdmitted(t *testing.T) {
	c := startCluster(t, fabric.Config{})
	revoke := func(kept []byte) {
		c.runSigned(c.witness, func(manager *operations.Manager, done func(error)) {
			manager.RevokeCertificates("site2-0", kept, false, done)
		})
	}
	restartWith := func(certificate host.Certificate) {
		c.thief.Crash()
		c.thief.Certificate = certificate
		c.thief.Start()
		c.RunFor(10 * time.Second)
	}
	requireLockedOut := func() {
		for _, node := range c.Nodes() {
			require.True(t, node == c.thief || c.callPeer(c.thief, node) != nil && c.callPeer(node, c.thief) != nil, node)
		}
		require.ErrorContains(t, getFabric(c.thief).Membership().CheckOwnAdmission(), "was revoked")
	}
	absent := c.Nodes()[5]
	absent.Crash()
	revoke(nil)
	absent.Start()
	c.RunFor(5 * time.Second)
	requireLockedOut()
	kept := host.Certificate{NotBefore: 100, KeyHash: [32]byte{1}}
	restartWith(kept)
	requireLockedOut()

	revoke(signing.EncodeKeptCertificate(kept))
	restartWith(host.Certificate{NotBefore: 100, KeyHash: [32]byte{2}})
	requireLockedOut()
	for _, certificate := range []host.Certificate{kept, {NotBefore: 101}} {
		restartWith(certificate)
		c.requireServing(c.thief)
	}
}
