package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestRevivalAcceptsALogThatHasGrownOnlyIfNoNewEntryHasCommitted(t *testing.T) {
	for name, hasQuorum := range map[string]bool{"with a quorum": true, "without a quorum": false} {
		t.Run(name, func(t *testing.T) {
			c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
			holders := c.listShardHolders(shardKey)
			leader := holders[slices.IndexFunc(holders, func(node *world.Node) bool {
				replica := getFabric(node).Engine().Find(shardKey)
				return replica != nil && replica.IsOwner()
			})]
			for _, node := range holders {
				if node != leader && !hasQuorum {
					node.Crash()
				}
			}
			engine := getFabric(leader).Engine()
			state := engine.Catalog().FindState(shardKey)
			inspected, _ := engine.InspectLog(shardKey, state)
			leader.Do(func() {
				abort := &wire.KeyedRecord{Key: location.DocumentKey("unused"), Record: &wire.Record{Configuration: &wire.Configuration{GroupId: 1}}}
				engine.Find(shardKey).StateMachine().(*directory.Shard).Write(&wire.ShardCommand{Abort: abort}, func(*wire.Response) {})
			})
			c.RunFor(time.Second)
			last, _ := engine.InspectLog(shardKey, state)
			require.Greater(t, last.Index, inspected.Index)

			var err error
			leader.Do(func() {
				_, err = engine.Revive(shardKey, &wire.Revive{
					GroupId: state.Record.Configuration.GroupId, ReplicaId: state.ReplicaId, LastTerm: inspected.Term, LastIndex: inspected.Index,
					Generation: 1, Term: state.Term + 1000, NextReplicaId: state.Record.Configuration.NextReplicaId + location.ReplicaIDGap,
				})
			})
			if hasQuorum {
				require.ErrorContains(t, err, "has changed since it was inspected")
				return
			}
			require.NoError(t, err)
			for _, node := range holders {
				if node != leader {
					node.Start()
				}
			}
			c.RunFor(time.Minute)
			c.appendEdits(c.GetSiteIndex(leader), 1, "a")
		})
	}
}
