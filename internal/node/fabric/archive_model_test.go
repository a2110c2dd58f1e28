package fabric_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations/backup"
)

var (
	firstModelSeed = flag.Uint64("archive-model-seed", 1, "the first seed of TestArchiveMatchesItsModel")
	modelSeedCount = flag.Uint64("archive-model-runs", 4, "the number of seeds of TestArchiveMatchesItsModel")
)

// modelState is a document from timeMs on. Each edit and snapshot has distinct data, which starts with a label.
type modelState struct {
	timeMs      int64
	snapshotSeq uint64
	snapshot    string
	// edits has an element for each seq. Those that a copy lacks are empty.
	edits []string
	// isAmbiguous is set between the last change that survives a revival and the next change, if the revival has discarded archived
	// changes or precedes the first upload.
	isAmbiguous bool
}

func (s modelState) listContents() []string {
	if s.snapshotSeq == 0 {
		return s.edits
	}
	return append([]string{s.snapshot}, s.edits[s.snapshotSeq:]...)
}

// archiveModel keeps the true states of one document, and compares every answer of the archive with them.
type archiveModel struct {
	*cluster
	random *rand.Rand
	id     string
	states []modelState
	// snapshotSeqs has the seq of each snapshot that was written.
	snapshotSeqs map[string]uint64
	// The document was created after beforeMs. An emptied bucket may lack the states before horizonMs.
	beforeMs, horizonMs int64
	labelCount          int
	isDeleted           bool
}

func TestArchiveMatchesItsModel(t *testing.T) {
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			config := archive.Config{Interval: time.Hour, HistoryRetention: longRetention, DeletedRetention: longRetention, MinRewriteCount: 3}
			if seed%2 == 0 {
				config.Interval, config.HistoryRetention = archiveInterval, time.Minute
			}
			m := &archiveModel{
				cluster: startSites(&cluster{t: t, archiveConfig: config, seed: seed}, 2*sitesPerArea, farRTT),
				random:  random, id: documentID, snapshotSeqs: map[string]uint64{},
			}
			m.createDocument()
			revivalStep := random.IntN(60)
			for step := range 40 {
				if step == revivalStep {
					m.revive()
				}
				m.runStep()
			}
			m.checkArchive(m.Objects, false)
			if random.IntN(2) == 0 {
				m.appendEdit()
				m.submitFinal(newDeleteRequest)
				m.isDeleted = true
				m.RunFor(10 * time.Second)
				m.checkArchive(m.Objects, false)
			}
			for range 6 {
				m.checkArchive(m.copyWithDamage(), true)
			}
		})
	}
}

func (m *archiveModel) getState() modelState { return m.states[len(m.states)-1] }

func (m *archiveModel) addState(state modelState) {
	state.timeMs, state.edits = m.markTime(), slices.Clip(state.edits)
	m.states = append(m.states, state)
}

func (m *archiveModel) drawData() string {
	m.labelCount++
	label, sizeBytes := fmt.Sprintf("<%d>", m.labelCount), 0
	if m.random.IntN(5) == 0 {
		sizeBytes = []int{200_000, 256 << 10, 1_200_000}[m.random.IntN(3)]
	}
	return label + strings.Repeat(label, sizeBytes/len(label))
}

func (m *archiveModel) findGateway() *world.Node { return m.getSiteNodes(archiverSiteIndexes[1])[0] }

func (m *archiveModel) submitFinal(build func() *wire.Request) *wire.Response {
	for range 100 {
		if response := m.Submit(m.findGateway(), m.id, build()); !response.Error.IsRetryable() {
			require.Nil(m.t, response.Error)
			return response
		}
		m.RunFor(time.Second)
	}
	require.FailNow(m.t, "the request has no final answer")
	return nil
}

func (m *archiveModel) flush() {
	m.submitFinal(func() *wire.Request {
		return &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{ListsVersions: true}}}
	})
}

// createDocument starts with an edit or a copy, which may fill an empty document.
func (m *archiveModel) createDocument() {
	m.beforeMs = m.markTime()
	if m.random.IntN(3) == 0 {
		m.createEmptyDocument()
		m.flush()
		m.addState(modelState{})
	}
	state := modelState{edits: []string{m.drawData()}}
	if m.random.IntN(2) == 0 {
		m.submitFinal(func() *wire.Request { return newAppendRequest(m.newAppend(state.edits[0])) })
	} else {
		state = modelState{snapshotSeq: 2, snapshot: m.drawData(), edits: []string{"", "", "c"}}
		m.writeCopy(state.snapshot)
		m.snapshotSeqs[state.snapshot] = 2
	}
	m.addState(state)
}

func (m *archiveModel) newAppend(data string) *wire.Append {
	return &wire.Append{ClientId: fmt.Sprint(m.labelCount), FirstClientSeq: 1, Edits: [][]byte{[]byte(data)}}
}

func (m *archiveModel) appendEdit() {
	state, data := m.getState(), m.drawData()
	m.submitFinal(func() *wire.Request { return newAppendRequest(m.newAppend(data)) })
	state.edits, state.isAmbiguous = append(state.edits, data), false
	m.addState(state)
}

func (m *archiveModel) runStep() {
	switch choice, state := m.random.IntN(40), m.getState(); {
	case choice < 14:
		m.appendEdit()
	case choice < 24:
		// Most snapshots are far behind the last seq, so that no truncation removes the replaced ones.
		state.snapshotSeq = min(state.snapshotSeq+uint64([]int{1, 1, 1, 100}[m.random.IntN(4)]), uint64(len(state.edits)))
		state.snapshot, state.isAmbiguous = m.drawData(), false
		m.submitFinal(func() *wire.Request {
			return &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: state.snapshotSeq, Data: []byte(state.snapshot)}}}
		})
		m.snapshotSeqs[state.snapshot] = state.snapshotSeq
		m.addState(state)
	case choice < 34:
		m.flush()
	case choice < 36:
		m.Submit(m.findGateway(), m.id, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(m.random.IntN(2 * sitesPerArea))}}})
	case choice == 36:
		if holders := m.listHolders(); len(holders) > 0 {
			m.restartNodes(holders[m.random.IntN(len(holders)):][:1])
		}
	case choice == 37 && m.random.IntN(3) == 0:
		require.NoError(m.t, m.Objects.DeleteObjects(m.Objects.ListKeys()))
		m.RunFor(70 * time.Second)
		m.flush()
		m.horizonMs = m.markTime()
		m.addState(state)
	default:
		m.RunFor(time.Duration(m.random.IntN(70)) * time.Second)
	}
}

// revive may discard an edit that the archive has.
func (m *archiveModel) revive() {
	m.appendEdit()
	m.RunFor(time.Second)
	holders, state := m.listHolders(), m.getState()
	if slices.Contains(holders, m.findGateway()) || len(holders) != 3 || slices.Contains(holders, m.getOperatorNode()) {
		return
	}
	owner := m.findLastOwner()
	survivor := holders[(slices.Index(holders, owner)+1)%3]
	lost := slices.DeleteFunc(holders, func(node *world.Node) bool { return node == survivor })
	if state.isAmbiguous = m.random.IntN(2) == 0; state.isAmbiguous {
		survivor.Crash()
		m.appendEdit()
		m.flush()
		m.states[len(m.states)-1].isAmbiguous = true
		defer m.addState(state)
	} else if len(listDocumentKeys(m.Objects)) == 0 {
		m.states[len(m.states)-1].isAmbiguous = true
	}
	for _, node := range lost {
		node.Crash()
	}
	if state.isAmbiguous {
		survivor.Start()
	}
	m.reviveDocument(lost)
}

// copyWithDamage removes, truncates or misplaces one object that is not among the document's newest. The copy has no marker, so a
// restore asks no owner.
func (m *archiveModel) copyWithDamage() *world.ObjectStore {
	store := m.NewObjectStore(2)
	copyObjects(m.t, m.Objects, store)
	keys := listDocumentKeys(store)
	require.NoError(m.t, store.DeleteObjects(slices.DeleteFunc(store.ListKeys(), func(key string) bool { return slices.Contains(keys, key) })))
	key := keys[m.random.IntN(len(keys))]
	_, name := object.ParseKey(key)
	isFollowed := slices.ContainsFunc(keys, func(other string) bool {
		_, later := object.ParseKey(other)
		return later.HistoryId == name.HistoryId && later.Kind == wire.ObjectKind_OBJECT_KIND_SEGMENT && later.FirstIndex > name.LastIndex
	})
	objects, err := store.GetObjects([]string{key})
	require.NoError(m.t, err)
	switch choice := m.random.IntN(4); {
	case choice == 0:
		require.NoError(m.t, store.PutObject(key, objects[0][:m.random.IntN(len(objects[0]))]))
	case choice == 1:
		require.NoError(m.t, store.PutObject(keys[m.random.IntN(len(keys))], objects[0]))
	case isFollowed && name.Kind != wire.ObjectKind_OBJECT_KIND_TOMBSTONE:
		require.NoError(m.t, store.DeleteObjects([]string{key}))
	}
	return store
}

// isRetained reports whether the archive must have the state at timeMs.
func (m *archiveModel) isRetained(timeMs int64) bool {
	return timeMs >= m.horizonMs && timeMs > m.getWallTimeMs()-m.archiveConfig.HistoryRetention.Milliseconds()
}

func (m *archiveModel) checkArchive(store *world.ObjectStore, isDamaged bool) {
	for index, state := range m.states {
		if !isDamaged || m.random.IntN(4) == 0 || index == len(m.states)-1 {
			m.checkRestore(store, state, isDamaged)
		}
	}
	if _, failure := m.restoreContents(store, m.beforeMs); failure == "" {
		require.Fail(m.t, "the document was restored at a time before its creation")
	}
	if m.isDeleted {
		return
	}
	m.flush()
	read := &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{ListsVersions: true}}}
	head := m.executeCall(&wire.MaintenanceCall{Key: location.DocumentKey(m.id), Operation: &wire.MaintenanceCall_Request{Request: read}}).Response.HistoryHead
	require.NotNil(m.t, head)
	query := func(read *wire.HistoryRead) *wire.Response {
		head.AtSeq = read.AtSeq
		return history.AnswerQuery(store, getFabric(m.findGateway()).Membership().ClusterID(), m.id, &wire.HistoryQuery{Read: read, Head: head})
	}
	for _, version := range query(&wire.HistoryRead{ListsVersions: true}).Versions {
		require.True(m.t, m.checkVersion(store, head, &wire.HistoryRead{AtSeq: &version.Seq}, version.Seq) || isDamaged, "listed seq %d", version.Seq)
	}
	last := m.getState()
	for _, state := range m.states {
		// A read follows the present history, which lacks what a revival has discarded.
		if seq := uint64(len(state.edits)); seq > 0 && seq <= uint64(len(last.edits)) && state.edits[seq-1] == last.edits[seq-1] {
			isOptional := isDamaged || !m.isRetained(state.timeMs)
			require.True(m.t, m.checkVersion(store, head, &wire.HistoryRead{AtSeq: &seq}, seq) || isOptional, "seq %d", seq)
			require.True(m.t, m.checkVersion(store, head, &wire.HistoryRead{AtTimeMs: state.timeMs}, seq) || isOptional, "the time of seq %d", seq)
		}
	}
}

// checkVersion reads as a gateway does, and returns false after an error.
func (m *archiveModel) checkVersion(store *world.ObjectStore, head *wire.HistoryHead, read *wire.HistoryRead, expectedSeq uint64) bool {
	edits, clusterID := m.getState().edits, getFabric(m.findGateway()).Membership().ClusterID()
	head.AtSeq = read.AtSeq
	for read.After < expectedSeq {
		var page *wire.Page
		var data []byte
		for isComplete := false; !isComplete; {
			response := history.AnswerQuery(store, clusterID, m.id, &wire.HistoryQuery{Read: read, Head: head, Offset: uint64(len(data))})
			if response.Error != nil {
				return false
			}
			page = response.Page
			require.Equal(m.t, expectedSeq, page.Seq)
			data = append(data, listContents(page)[0]...)
			isComplete = uint64(len(data)) >= response.Fragment.GetTotalBytes()
		}
		contents := listContents(page)
		if contents[0] = string(data); page.Snapshot != nil {
			require.Equal(m.t, page.Snapshot.Seq, m.snapshotSeqs[contents[0]], "snapshot %.10s", contents[0])
			require.Greater(m.t, page.Snapshot.Seq, read.After)
			read.After, contents = page.Snapshot.Seq, contents[1:]
		}
		require.True(m.t, slices.Equal(edits[read.After:][:len(contents)], contents), "the edits after seq %d", read.After)
		read.After += uint64(len(contents))
	}
	require.Equal(m.t, expectedSeq, read.After)
	return true
}

func (m *archiveModel) checkRestore(store *world.ObjectStore, state modelState, isDamaged bool) {
	actual, failure := m.restoreContents(store, state.timeMs)
	if failure == "" {
		require.True(m.t, slices.Equal(state.listContents(), actual), "expected %.8q, actual %.8q", state.listContents(), actual)
	} else if !isDamaged && m.isRetained(state.timeMs) && (!state.isAmbiguous || !strings.Contains(failure, "a revival has discarded")) {
		require.Fail(m.t, failure, "at %d, expected %.8q", state.timeMs, state.listContents())
	}
}

// restoreContents keeps the restored document out of the cluster, and so answers the writes and their verification itself.
func (m *archiveModel) restoreContents(store *world.ObjectStore, timeMs int64) (contents []string, failure string) {
	const prefix = "restored/"
	target, page := m.newCommandTarget(), &wire.Page{}
	callNode := target.Call
	target.Call = func(ctx context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
		if call.Key != location.DocumentKey(prefix+m.id) {
			return callNode(ctx, call)
		}
		if part := call.GetRequest().GetRestore().GetPart(); part != nil {
			page.Snapshot, page.Edits = cmp.Or(page.Snapshot, part.Snapshot), append(page.Edits, part.Edits...)
			page.Seq = page.Snapshot.GetSeq() + uint64(len(page.Edits))
		}
		return &wire.MaintenanceResult{Response: &wire.Response{Page: page}}, nil
	}
	options := backup.RestoreOptions{DocumentIDs: []string{m.id}, AddedPrefix: prefix}
	if err := target.RestoreArchive(m.t.Context(), backup.ArchiveSource{Store: store, TimeMs: timeMs}, options, &backup.ArchiveOutcome{}); err != nil {
		return nil, err.Error()
	}
	return listContents(page), strings.Join(target.ListFailures(), "")
}
