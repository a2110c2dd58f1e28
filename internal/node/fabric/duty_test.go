package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/serving/service"
)

// dutyLog records the tasks of all nodes.
type dutyLog struct {
	policy duty.Policy
	seqs   []uint64
}

type recordingWorker struct {
	*dutyLog
	env *host.Environment
}

func (w recordingWorker) GetPolicy(string) duty.Policy { return w.policy }

func (w recordingWorker) Run(task duty.Task, done func(*wire.DutyMark)) {
	mark, seq := task.Split.NewMark(wire.Duty_DUTY_FEED), task.Split.Seq()
	w.env.Clock.Schedule(50*time.Millisecond, func() {
		w.seqs = append(w.seqs, seq)
		done(mark)
	})
}

func newDutyCluster(t *testing.T, policy duty.Policy) (*cluster, *dutyLog) {
	t.Parallel()
	log := &dutyLog{policy: policy}
	return startSites(&cluster{t: t, prepareFabric: func(started *fabric.Fabric, env *host.Environment) {
		started.Duties().SetWorker(wire.Duty_DUTY_FEED, recordingWorker{log, env})
	}}, 2*sitesPerArea, farRTT), log
}

func (c *cluster) findLastOwner() *world.Node {
	state := getFabric(c.listHolders()[0]).Engine().Catalog().FindState(location.DocumentKey(documentID))
	return c.FindNode(location.Owner(state.Record).Address)
}

// requireClosedForGood fails if a replica of the document is loaded at any time in the next minutes.
func (c *cluster) requireClosedForGood() {
	c.t.Helper()
	for range 150 {
		for _, node := range c.listHolders() {
			require.Nil(c.t, getFabric(node).Engine().Find(location.DocumentKey(documentID)), "node %s at %v", node, c.Now())
		}
		c.RunFor(time.Second)
	}
}

func TestDutyRunsOnceBeforeTheClose(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: time.Hour})
	c.appendEdits(0, 1, "a", "b")
	c.RunFor(40 * time.Second)
	c.requireClosedForGood()
	require.Equal(t, []uint64{2}, log.seqs)
}

func TestDutyKeepsItsIntervalAcrossMoves(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: 30 * time.Second})
	for index := range 5 {
		c.appendEdits(0, uint64(index+1), "a")
		c.moveDocument(4 * (index % 2))
		c.RunFor(7 * time.Second)
	}
	require.Len(t, log.seqs, 1)
}

func TestDutyRunsAtItsSizeLimit(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: time.Hour, MaxBytes: 1000})
	c.openSession(0, service.OpenOptions{DocumentID: documentID, Editor: true})
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	require.Empty(t, log.seqs)
	c.appendEdits(0, 2, string(make([]byte, 1000)))
	c.RunFor(time.Second)
	require.Equal(t, []uint64{2}, log.seqs)
}

func TestFollowerTakesOverTheDutyOfACrashedOwner(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: 10 * time.Second})
	c.appendEdits(0, 1, "a")
	c.findLastOwner().Crash()
	c.RunFor(20 * time.Second)
	require.Equal(t, []uint64{1}, log.seqs)
}

func TestBlockedDutySurvivesTheCloseAndRestarts(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: time.Second, IsBlocked: true})
	c.appendEdits(0, 1, "a")
	c.RunFor(40 * time.Second)
	c.requireClosedForGood()
	statistics := getFabric(c.findLastOwner()).Duties().GetStatistics(wire.Duty_DUTY_FEED)
	require.Equal(t, 1, statistics.DocumentCount)
	require.Greater(t, statistics.MaxAge, 3*time.Minute)
	for _, node := range c.listHolders() {
		node.Crash()
		node.Start()
	}
	log.policy.IsBlocked = false
	c.RunFor(30 * time.Second)
	c.requireClosedForGood()
	require.Equal(t, []uint64{1}, log.seqs)
}

func TestEnabledDutyFindsEarlierDocuments(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{})
	c.appendEdits(0, 1, "a")
	c.RunFor(40 * time.Second)
	log.policy.Interval = time.Hour
	for _, node := range c.Nodes() {
		node.Do(getFabric(node).Duties().ReviewPolicies)
	}
	c.RunFor(90 * time.Second)
	c.requireClosedForGood()
	require.Equal(t, []uint64{1}, log.seqs)
}

func TestEditTimesNeverFall(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	owner := c.findLastOwner()
	owner.Do(func() { owner.Environment().Clock.SetAgreedTime(owner.Environment().Clock.WallTime().Add(time.Hour)) })
	c.appendEdits(0, 2, "b")
	c.moveDocument(4)
	c.appendEdits(4, 3, "c")
	edits := c.submitRead(5, 0).Page.Edits
	require.Positive(t, edits[0].TimeMs)
	require.Greater(t, edits[1].TimeMs, edits[0].TimeMs)
	require.Equal(t, edits[1].TimeMs, edits[2].TimeMs)
}

func TestDutyProgressNeedsNoLogEntryAndOutlivesTheOwner(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: time.Hour})
	c.appendEdits(0, 1, "a")
	owner, key := c.findLastOwner(), location.DocumentKey(documentID)
	_, editIndex := getFabric(owner).Engine().Find(key).AppliedRange()
	c.RunFor(40 * time.Second)
	for _, node := range c.listHolders() {
		require.Equal(t, editIndex, getFabric(node).Engine().Catalog().FindState(key).CheckpointIndex, "node %s", node)
	}
	owner.Crash()
	require.Len(t, c.submitRead(5, 0).Page.Edits, 1)
	c.RunFor(time.Minute)
	require.Equal(t, []uint64{1}, log.seqs)
	c.appendEdits(5, 2, "b")
	c.RunFor(40 * time.Second)
	require.Equal(t, []uint64{1, 2}, log.seqs)
}

func TestFollowerThatMissesTheNoticeLearnsOfTheDutyLater(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: time.Hour})
	c.appendEdits(0, 1, "a")
	c.RunFor(18 * time.Second)
	holders := slices.DeleteFunc(c.listHolders(), func(node *world.Node) bool { return node == c.findLastOwner() })
	holders[0].Crash()
	c.RunFor(4 * time.Second)
	holders[0].Start()
	c.RunFor(2 * time.Minute)
	c.requireClosedForGood()
	require.Equal(t, []uint64{1}, log.seqs)
}

func TestBacklogWaitsForAReplicaInABatchOfMoves(t *testing.T) {
	c, log := newDutyCluster(t, duty.Policy{Interval: time.Second, IsBlocked: true})
	c.appendEdits(0, 1, "a")
	c.RunFor(30 * time.Second)
	owner := c.findLastOwner()
	claimed := getFabric(owner).Engine().ClaimClosed(location.DocumentKey(documentID))
	log.policy.IsBlocked = false
	c.RunFor(10 * time.Second)
	require.True(t, claimed.IsClaimed())
	owner.Do(claimed.Release)
	c.RunFor(10 * time.Second)
	require.Equal(t, []uint64{1}, log.seqs)
}
