package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/memory"
)

func (f fixture) getStore() *memory.Store {
	return f.engine.env.Disk.Store.(countingStore).Store.(*memory.Store)
}

// scrubRange damages bounds, and runs the engine until it has acknowledged that.
func (f fixture) scrubRange(bounds disk.KeyRange) {
	f.getStore().InjectDamage(bounds)
	f.getStore().Scrub()
	for clock := f.engine.env.Clock; len(f.getStore().ListDamage()) > 0; f.engine.env.Admission.RunTurn(func() {}) {
		f.endTurn()
		clock.SetNow(clock.Now() + time.Millisecond)
	}
}

func (f fixture) installState(started *Import, replicaID uint64) error {
	record := f.Record().CloneVT()
	record.Configuration.Members[0].ReplicaId, record.Configuration.NextReplicaId = replicaID, max(4, replicaID+1)
	if replicaID != f.ID() {
		record.Configuration.Members = append(record.Configuration.Members, f.Configuration().Members[0])
	}
	return started.Install(f.endpoints.findByID(2).peer, &wire.TransferHeader{
		Record: record, ReplicaId: replicaID, SenderId: 2, Term: 1, AppliedTerm: 1, AppliedIndex: 1, TruncatedTerm: 1, TruncatedIndex: 1,
	})
}

func TestBootNeverCreatesAQuarantinedReplicaAgain(t *testing.T) {
	f := newFixture(t)
	f.scrubRange(f.getLogStore().id.getRange())
	report := f.engine.AnswerQuery(f.endpoints.findByID(2).peer, &wire.Query{Key: f.key, GroupId: f.Configuration().GroupId, ReplicaId: f.ID()})
	require.True(t, report.Quarantined && report.Status == wire.ReplicaStatus_REPLICA_STATUS_LOST)
	requireRefusals := func() {
		require.Error(t, f.engine.Prepare(&wire.KeyedRecord{Key: f.key, Record: f.Record()}))
		require.Error(t, f.installState(f.engine.NewImport(f.key), f.ID()))
		require.Nil(t, f.engine.LoadGroup(f.key, f.Configuration().GroupId))
	}
	requireRefusals()

	removal := f.Record().CloneVT()
	removal.Configuration.Index, removal.Configuration.Members = 9, removal.Configuration.Members[1:]
	f.engine.HandleRemoval(f.key, removal)
	require.Zero(t, f.engine.Statistics().QuarantinedReplicas)
	requireRefusals()
}

func TestTransferThatHasLostPairsIsRefused(t *testing.T) {
	const replacementID = 4
	f := newFixture(t)
	started := f.engine.NewImport(f.key)
	f.scrubRange(disk.ReplicaData)
	require.Error(t, f.installState(started, replacementID))
	require.NoError(t, f.installState(f.engine.NewImport(f.key), replacementID))
}

func TestDamagedTailIsReportedAsLostAndNotAsShorter(t *testing.T) {
	f := newOwnerFixture(t)
	f.unloadFromMemory()
	f.getStore().InjectDamage(disk.NewPointRange(f.getLogStore().id.makeEntryKey(f.log.Last().Index)))
	report := f.engine.AnswerQuery(f.endpoints.findByID(2).peer, &wire.Query{Key: f.key, GroupId: f.Configuration().GroupId, ReplicaId: f.ID()})
	require.Equal(t, wire.ReplicaStatus_REPLICA_STATUS_LOST, report.Status)
}

func TestTryReadConfinesOnlyTheReplicasOwnDamage(t *testing.T) {
	f := newOwnerFixture(t)
	for _, key := range [][]byte{disk.TableForwarding.Key(f.key), (f.getLogStore().id + 2).makeEntryKey(1)} {
		f.getStore().InjectDamage(disk.NewPointRange(key))
		require.NotNil(t, host.CatchDamage(func() { f.TryRead(func() { f.getStore().Get(key) }) }))
	}
	f.getStore().InjectDamage(f.getLogStore().id.getRange())
	require.False(t, f.TryRead(func() { f.Values().Get("name") }))
	require.False(t, f.TryRead(func() { t.Error("an operation ran on an inconsistent state machine") }))
}
