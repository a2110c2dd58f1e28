package catalog

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/storage/memory"
)

type fixture struct {
	*Catalog
	links *link.Manager
}

type silentNetwork struct{ host.Network }

func (silentNetwork) Dial(string) host.ConnectionID { return 1 }

func newNode(number int) *wire.Node {
	name := fmt.Sprint("node-", number)
	return &wire.Node{Name: name, Site: name, FailureDomain: name, Address: name}
}

func newFixture() fixture {
	clock := host.NewClock(time.Time{})
	env := &host.Environment{
		Admission: admission.New(admission.Config{Clock: clock, Now: clock.Now, Wake: func() {}}),
		Self:      newNode(0), BootID: 1, Clock: clock, Random: rand.New(rand.NewPCG(1, 1)), Network: silentNetwork{},
		Disk: host.NewDisk(memory.New(func(uint64) {}), clock), Logger: slog.New(slog.DiscardHandler), Signer: world.Signer{Self: newNode(0)},
	}
	links := link.NewManager(env, nil)
	return fixture{Open(env, links), links}
}

func (f fixture) reopen() fixture { return fixture{Open(f.env, f.links), f.links} }

func newConfiguration(nodeNumbers ...int) *wire.Configuration {
	configuration := &wire.Configuration{GroupId: 7, Index: 1}
	for index, number := range nodeNumbers {
		configuration.Members = append(configuration.Members, &wire.Member{ReplicaId: uint64(index + 1), Role: wire.Role_ROLE_VOTER, Node: newNode(number)})
	}
	return configuration
}

func newState(nodeNumbers ...int) *wire.ReplicaState {
	return &wire.ReplicaState{
		ReplicaId: 1, StorageId: 5, PublishedIndex: 1, RecoveredBootId: 1,
		Record: &wire.Record{OwnerId: 1, Configuration: newConfiguration(nodeNumbers...)},
	}
}

func selectNode(number int) Selection {
	return Selection{IncludesPlacement: func(placement *Placement) bool {
		return slices.ContainsFunc(placement.Nodes, func(node *wire.Node) bool { return node.Name == newNode(number).Name })
	}}
}

func TestIndexesAndCountsEqualAScanAfterRandomChanges(t *testing.T) {
	const nodeCount = 6
	f, random := newFixture(), rand.New(rand.NewPCG(1, 2))
	expected := map[string]*wire.ReplicaState{}
	for range 2000 {
		key := location.DocumentKey(fmt.Sprint(random.IntN(40)))
		state, nodeNumbers := f.FindState(key), random.Perm(nodeCount)[:3+random.IntN(2)]
		switch operation := random.IntN(20); {
		case operation == 0:
			f.env.BootID++
			f = f.reopen()
		case state == nil:
			state = newState(nodeNumbers...)
			f.CreateState(key, state)
		case operation < 5:
			f.DeleteState(key)
			state = nil
		case operation < 10:
			next := newConfiguration(nodeNumbers...)
			next.FormerOwners, next.CopyHolders = []*wire.Node{newNode(random.IntN(300))}, []*wire.Node{newNode(7), newNode(random.IntN(300))}
			next.HomeSites, next.PlacementHistory = make([]string, random.IntN(2)), make([]byte, 1+random.IntN(200))
			state.Record.Configuration = next
			f.WriteState(key, state)
		case operation < 15:
			state.PublishedIndex = random.Uint64N(2)
			f.WriteState(key, state)
		default:
			f.MarkRecovered(key, state)
		}
		if expected[key] = state.CloneVT(); state == nil {
			delete(expected, key)
		}
		f.purgeCache()
		require.True(t, proto.Equal(state, f.FindState(key)), "%v", f.FindState(key))
		filterKeys := func(isIncluded func(*wire.ReplicaState) bool) []string {
			return slices.DeleteFunc(append([]string{}, sortByPosition(slices.Collect(maps.Keys(expected)))...), func(key string) bool { return !isIncluded(expected[key]) })
		}
		require.Equal(t, Counts{Active: len(expected), Recovering: len(filterKeys(f.IsRecovering))}, f.GetCounts())
		require.Equal(t, filterKeys(HasPendingWork), f.selectKeys(Selection{IncludesPending: true}))
		require.Equal(t, filterKeys(MayBeDisplaced), f.selectKeys(Selection{IncludesDisplaced: true}))
		number := random.IntN(nodeCount)
		shared := filterKeys(func(state *wire.ReplicaState) bool {
			return slices.ContainsFunc(state.Record.Configuration.Members, func(member *wire.Member) bool { return member.Node.Name == newNode(number).Name })
		})
		require.Equal(t, shared, f.selectKeys(selectNode(number)))
		require.Len(t, shared, f.CountShared(f.links.GetPeer(newNode(number))))
	}
	for key := range expected {
		f.DeleteState(key)
	}
	require.Zero(t, f.GetResidentBytes())
	require.Empty(t, f.index.placements)
}

func TestPinnedStateIsCurrentBeforeItIsWritten(t *testing.T) {
	f, state := newFixture(), newState(0, 1, 2)
	f.CreateState("key", state)
	f.PinState("key", state)
	state.PublishedIndex = 0
	require.Zero(t, f.FindState("key").PublishedIndex)

	f.UnpinState("key")
	require.EqualValues(t, 1, f.FindState("key").PublishedIndex)
	require.Empty(t, f.selectKeys(Selection{IncludesPending: true}))
}

func TestSweepSeesAWriteOfAPinnedStateBeforeItIsStored(t *testing.T) {
	f, state := newFixture(), newState(0, 1, 2)
	f.CreateState("key", state)
	f.PinState("key", state)
	state.PublishedIndex = 0
	f.WriteState("key", state)
	require.Equal(t, []string{"key"}, f.selectKeys(Selection{IncludesPending: true}))
}

func TestEachLifecycleSurvivesARestart(t *testing.T) {
	f := newFixture()
	f.AddDormant(&wire.KeyedRecord{Key: "dormant", Record: newState(0, 1, 2).Record})
	f.CreateState("active", newState(0, 1, 2))
	f.AddInactive(Quarantined, "damaged", newState(0, 1, 2))
	f.CreateState("unregistered", newState(0, 1, 2))
	f.AddUnregistered("unregistered")
	f.DeleteState("unregistered")
	f.WriteForwardingPointer("moved", newState(1, 2, 3).Record)

	f = f.reopen()
	require.Equal(t, Counts{Active: 1, Quarantined: 1, Unregistered: 1, DormantKeys: 1}, f.GetCounts())
	require.NotNil(t, f.FindDormant("dormant", 7))
	require.Nil(t, f.FindState("moved"))
	require.NotNil(t, f.FindRecord("moved"))
	require.Nil(t, f.FindRecord("damaged"))
	require.Equal(t, []string{"damaged"}, f.ListInactiveKeys(Quarantined))
	require.True(t, f.IsRecovering(f.ListInactive(Unregistered, "unregistered")[0]))

	f.DeleteDormant("dormant", 7)
	f.DeleteState("active")
	f.DeleteInactive(Quarantined, "damaged", f.ListInactive(Quarantined, "damaged")[0])
	f.DeleteInactive(Unregistered, "unregistered", f.ListInactive(Unregistered, "unregistered")[0])
	f.DeleteForwardingPointer("moved")
	require.Zero(t, f.GetCounts())
	require.Zero(t, f.reopen().GetCounts())
	require.Nil(t, f.FindRecord("moved"))
}

type readCountingStore struct {
	host.Store
	readCount int
}

func (s *readCountingStore) Get(key []byte) ([]byte, bool) {
	s.readCount++
	return s.Store.Get(key)
}

func TestLookupsReadNoStore(t *testing.T) {
	f := newFixture()
	f.CreateState("key", newState(0, 1, 2))
	restarted := f.reopen()
	store := &readCountingStore{Store: f.env.Disk.Store}
	f.env.Disk.Store = store
	require.EqualValues(t, 1, restarted.FindState("key").ReplicaId)
	require.Same(t, restarted.FindState("key"), restarted.FindState("key"))
	require.Nil(t, restarted.FindState("other"))
	require.Zero(t, store.readCount)
}

func TestKeysWithOnePositionStayApart(t *testing.T) {
	// Both name the middle of the first shard's range.
	f, keys := newFixture(), []string{"s0", "s00"}
	require.Equal(t, location.Position(keys[0]), location.Position(keys[1]))
	f.CreateState(keys[1], newState(0, 1, 2, 3))
	f.CreateState(keys[0], newState(0, 1, 2))
	require.Len(t, f.FindState(keys[1]).Record.Configuration.Members, 4)
	source := &selectionSource{Selection: selectNode(0), catalog: f.Catalog}
	for _, key := range keys {
		taken, _ := source.TakeKeys(1)
		require.Equal(t, []string{key}, taken)
	}
}

func sortByPosition(keys []string) []string {
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(location.Position(a), location.Position(b)) })
	return keys
}

// selectingHandler records the visits of a pass over selection.
type selectingHandler struct {
	sweep     *Sweep
	selection Selection
	keys      []string
	isEnded   bool
}

func (h *selectingHandler) StartPass() { h.sweep.Select(h.selection) }
func (h *selectingHandler) EndPass()   { h.isEnded = true }

func (h *selectingHandler) VisitReplica(key string, _ *wire.ReplicaState, done func()) {
	h.keys = append(h.keys, key)
	done()
}

func (f fixture) selectKeys(selection Selection) []string {
	handler := &selectingHandler{selection: selection, keys: []string{}}
	handler.sweep = f.NewSweep(1, handler)
	for handler.sweep.startPass(); !handler.isEnded; {
		handler.sweep.visitSlice()
	}
	return handler.keys
}

func TestSweepVisitsItsSelectionInRingOrder(t *testing.T) {
	f := newFixture()
	var fewKeys []string
	for index := range 3 * sweepSliceSize {
		fewKeys = append(fewKeys, fmt.Sprintf("few-%03d", index))
		f.CreateState(fewKeys[index], newState(0, 1, 2))
	}
	for index := range 2 * maxScannedCount {
		f.CreateState(fmt.Sprint("many-", index), newState(0, 1, 3))
	}
	require.Equal(t, sortByPosition(fewKeys), f.selectKeys(selectNode(2)))
	require.Len(t, f.selectKeys(selectNode(3)), 2*maxScannedCount)
	require.Empty(t, f.selectKeys(selectNode(4)))
}

func newRealisticState(random *rand.Rand) *wire.ReplicaState {
	state := newState(random.Perm(8)[:3]...)
	state.StorageId, state.RecoveredBootId, state.Record.Configuration.GroupId = random.Uint64(), random.Uint64(), random.Uint64()
	state.Term, state.Vote, state.Commit, state.CheckpointIndex, state.CheckpointTerm, state.TruncatedIndex, state.TruncatedTerm = 2, 1, 9, 9, 2, 9, 2
	for _, member := range state.Record.Configuration.Members {
		member.BootId, member.AllocationUnixMs = random.Uint64(), 1_800_000_000_000
	}
	return state
}

func BenchmarkCatalog(b *testing.B) {
	const replicaCount = 200_000
	f, random, keys := newFixture(), rand.New(rand.NewPCG(1, 2)), make([]string, replicaCount)
	for index := range keys {
		keys[index] = location.DocumentKey(fmt.Sprint("team/document-", index))
		f.CreateState(keys[index], newRealisticState(random))
	}
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			f = f.reopen()
		}
		b.ReportMetric(float64(f.GetResidentBytes())/replicaCount, "resident-B/replica")
	})
	b.Run("find", func(b *testing.B) {
		for b.Loop() {
			key := keys[random.IntN(replicaCount)]
			f.FindState(key)
			f.purgeCache()
		}
	})
	b.Run("write", func(b *testing.B) {
		state := f.FindState(keys[0])
		for b.Loop() {
			f.WriteState(keys[0], state)
		}
	})
	b.Run("empty-selection", func(b *testing.B) {
		for b.Loop() {
			f.selectKeys(selectNode(9))
		}
	})
}

func (f fixture) getFingerprint() (fingerprint Fingerprint) {
	f.ScanSummaries(&Cursor{}, func(summary Summary) { fingerprint = summary.Fingerprint })
	return fingerprint
}

func TestFingerprintCoversWhatASurveyLearns(t *testing.T) {
	original := computeHash("key", newState(0, 1, 2))
	require.NotZero(t, original)
	for index, change := range []func(*wire.ReplicaState, *wire.Configuration){
		func(s *wire.ReplicaState, _ *wire.Configuration) { s.Term++ },
		func(s *wire.ReplicaState, _ *wire.Configuration) { s.CheckpointTerm++ },
		func(s *wire.ReplicaState, _ *wire.Configuration) { s.CheckpointIndex++ },
		func(s *wire.ReplicaState, _ *wire.Configuration) { s.HasTail = true },
		func(s *wire.ReplicaState, _ *wire.Configuration) { s.MinimumIndex++ },
		func(s *wire.ReplicaState, _ *wire.Configuration) { s.ReplicaId = 9 },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.GroupId++ },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.Generation++ },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.Term++ },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.Index++ },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.Lineage = []uint64{7} },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.TargetOwnerId = 1 },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.Deleted = true },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.Members[2].Role = wire.Role_ROLE_RETIRED },
		func(_ *wire.ReplicaState, c *wire.Configuration) { c.Members = c.Members[:1] },
	} {
		state := newState(0, 1, 2)
		change(state, state.Record.Configuration)
		require.NotEqual(t, original, computeHash("key", state), "change %d", index)
	}
}

func TestLoadedReplicaHasNoFingerprint(t *testing.T) {
	f := newFixture()
	f.CreateState("key", newState(0, 1, 2))
	fingerprint := f.getFingerprint()
	require.Equal(t, wire.FingerprintMatch_FINGERPRINT_MATCH_INTACT, f.MatchFingerprint(fingerprint))
	f.env.BootID++
	f = f.reopen()
	require.Equal(t, wire.FingerprintMatch_FINGERPRINT_MATCH_RECOVERING, f.MatchFingerprint(fingerprint))
	f.PinState("key", f.FindState("key"))
	require.Zero(t, f.getFingerprint().Hash)
	require.Equal(t, wire.FingerprintMatch_FINGERPRINT_MATCH_DIFFERENT, f.MatchFingerprint(fingerprint))
	require.False(t, f.MarkRecoveredByFingerprint(fingerprint))
}

func TestRecoveryMarkLastsForOneFurtherBootUnlessItsReplicaWasSetAside(t *testing.T) {
	for _, isSetAside := range []bool{false, true} {
		f := newFixture()
		restart := func() {
			f.Flush()
			f.env.BootID++
			f = f.reopen()
		}
		f.CreateState("key", newState(0, 1, 2))
		restart()
		state := f.FindState("key")
		require.True(t, f.MarkRecoveredByFingerprint(f.getFingerprint()))
		require.False(t, f.IsRecovering(state))
		require.Equal(t, Counts{Active: 1}, f.GetCounts())
		expectedBootIDs := []uint64{2, 1}
		if f.Flush(); isSetAside {
			unregistered := f.AddUnregistered("key")
			f.DeleteState("key")
			f.CreateState("key", unregistered)
			expectedBootIDs = []uint64{0, 0}
		}
		for _, expected := range expectedBootIDs {
			restart()
			require.Equal(t, expected, f.FindState("key").RecoveredBootId)
		}
	}
}

func TestPinnedStateIsStoredWithTheCommitOfItsTurnOrWhenItIsUnpinned(t *testing.T) {
	f := newFixture()
	f.CreateState("a", newState(0, 1, 2))
	state := f.FindState("a")
	f.PinState("a", state)
	for term := range uint64(2) {
		state.Term = term + 1
		f.WriteState("a", state)
	}
	require.Zero(t, f.reopen().FindState("a").Term)
	f.env.Disk.Flush()
	require.EqualValues(t, 2, f.reopen().FindState("a").Term)

	state.Term = 3
	f.WriteState("a", state)
	f.UnpinState("a")
	require.EqualValues(t, 3, f.FindState("a").Term)
	f.DeleteState("a")
	f.env.Disk.Flush()
	require.Nil(t, f.reopen().FindState("a"))
}

func TestDecodedRecordsShareTheirNodes(t *testing.T) {
	f, record := newFixture(), newState(0, 1, 2).Record
	record.Configuration.CopyHolders, record.Configuration.FormerOwners = []*wire.Node{newNode(3)}, []*wire.Node{newNode(4), newNode(1)}
	first, second := f.DecodeRecord(disk.Encode(record)), f.DecodeRecord(disk.Encode(record))
	require.True(t, proto.Equal(record, first))
	require.Same(t, first.Configuration.Members[1].Node, second.Configuration.FormerOwners[1])
}

func TestEveryForwardingPointerIsFoundAfterARestart(t *testing.T) {
	f, record := newFixture(), newState(1, 2, 3).Record
	makeKey := func(index int) string { return location.DocumentKey(fmt.Sprint(index)) }
	const count = maxFilterScanCount + 100
	for index := range count {
		f.WriteForwardingPointer(makeKey(index), record)
	}
	for _, current := range []fixture{f, f.reopen()} {
		for index := range count {
			require.NotNil(t, current.ReadForwardingPointer(makeKey(index)), index)
		}
		require.Nil(t, current.ReadForwardingPointer(makeKey(count)))
	}
}

func TestCatalogOfSeveralBatchesOpensWhole(t *testing.T) {
	const replicaCount = 3 * loadBatchBytes / 4096
	f := newFixture()
	for index := range replicaCount {
		state := newState(0, 1, 2)
		state.Summary, state.Term = make([]byte, 4096), uint64(index)
		f.CreateState(fmt.Sprint(index), state)
	}
	f.env.RunBeside = func(foreground, background func()) {
		var group sync.WaitGroup
		group.Go(background)
		foreground()
		group.Wait()
	}
	reopened := f.reopen()
	require.Equal(t, replicaCount, reopened.GetCounts().Active)
	require.Equal(t, f.GetResidentBytes(), reopened.GetResidentBytes())
	for index := range replicaCount {
		require.EqualValues(t, index, reopened.FindState(fmt.Sprint(index)).Term)
	}
}

func TestReadersSeeEachWriteOfAClaim(t *testing.T) {
	const key = "claimed"
	readers := map[string]func(f fixture) *wire.ReplicaState{
		"lookup": func(f fixture) *wire.ReplicaState { return f.FindState(key) },
		"lookup after the revocation": func(f fixture) *wire.ReplicaState {
			f.RevokeClaim(key)
			return f.FindState(key)
		},
		"sweep": func(f fixture) *wire.ReplicaState {
			sweep := f.NewSweep(1, nil)
			sweep.BorrowStates()
			return sweep.findState(key)
		},
		"restart": func(f fixture) *wire.ReplicaState { return f.reopen().FindState(key) },
	}
	for name, read := range readers {
		f := newFixture()
		f.CreateState(key, newState(0, 1, 2))
		claim := f.ClaimCreated(key, newState(0, 1, 2))
		for term := uint64(1); term <= 3 && !claim.IsRevoked; term++ {
			claim.State.Term, claim.State.Record.Configuration = term, newConfiguration(0, 1, 2+int(term))
			f.WriteClaimed(key, claim)
			require.Equal(t, disk.Encode(claim.State), disk.Encode(read(f)), name)
		}
	}
}

func TestBorrowedStateEqualsTheStoredOneWithAnyNumberOfMembers(t *testing.T) {
	f, key := newFixture(), location.DocumentKey("notes")
	f.CreateState(key, newState(1))
	for _, nodeNumbers := range [][]int{{1, 2, 3, 4, 5, 6}, {3, 2, 1}, {2}} {
		expected := newState(nodeNumbers...)
		expected.Record.Configuration.FormerOwners = []*wire.Node{newNode(7)}
		expected.Summary, expected.ControlIndexes = make([]byte, len(nodeNumbers)-1), make([]uint64, len(nodeNumbers)-1)
		expected.Record.Configuration.PlacementHistory = make([]byte, 50*len(nodeNumbers))
		f.WriteAndRelease(key, expected)
		require.Equal(t, expected.String(), f.BorrowState(key).String())
	}
}

func TestBorrowStateReturnsTheStateThatTheTurnShares(t *testing.T) {
	f, key := newFixture(), location.DocumentKey("notes")
	f.CreateState(key, newState(1, 2, 3))
	require.Zero(t, testing.AllocsPerRun(1, func() { f.BorrowState(key) }))
	require.Same(t, f.FindState(key), f.BorrowState(key))
	require.Nil(t, f.BorrowState(location.DocumentKey("absent")))
}

func BenchmarkDecodeRecord(b *testing.B) {
	f, encoded := newFixture(), disk.Encode(newState(0, 1, 2).Record)
	for name, decode := range map[string]func([]byte) *wire.Record{"own_nodes": disk.Decode[wire.Record], "shared_nodes": f.DecodeRecord} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				decode(encoded)
			}
		})
	}
}
