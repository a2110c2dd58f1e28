package fabric_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

func (c *cluster) parkUpdate(subject string, update []byte) {
	c.t.Helper()
	response := c.submitAppend(0, service.NewParkingAppend(subject, update, nil))
	require.Nil(c.t, response.Error)
	require.True(c.t, response.IsParked)
}

func TestBackupCarriesParkedUpdatesAndDeletionErasesThem(t *testing.T) {
	c := newCluster(t)
	first, parked := yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, strings.Repeat("b", service.MaxParkedBytes-1000))
	c.parkUpdate("ann", parked)
	c.moveDocument(5)
	c.copyThroughBackup()
	require.Nil(t, c.Submit(c.Nodes()[0], "copy/"+documentID, newAppendRequest(newAppend(1, string(first)))).Error)
	edits := c.Submit(c.Nodes()[0], "copy/"+documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: 1}}}).Page.Edits
	require.Equal(t, "ann", edits[0].Subject)
	require.Equal(t, parked, edits[0].Data)

	const secret = "parked in the original"
	c.parkUpdate("ann", yjstest.EncodeInsertion(2, 1, secret))
	c.RunFor(time.Second)
	hasSecret := func() (isFound bool) {
		for _, node := range c.Nodes() {
			node.Environment().Disk.Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
				isFound = isFound || strings.Contains(string(value), secret)
				return true
			})
		}
		return isFound
	}
	require.True(t, hasSecret())
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.RunFor(time.Minute)
	require.False(t, hasSecret())
}

func TestSessionKeepsItsOrderWhileTheOwnerReadsALargeDocument(t *testing.T) {
	const length = 4 << 20
	c := newCluster(t)
	c.appendEdits(0, 1, string(yjstest.EncodeInsertion(1, 0, "x")))
	c.startSnapshots(0, &wire.Snapshot{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, strings.Repeat("x", length))})()
	session := c.openSession(5, service.OpenOptions{Editor: true, After: 1})
	var seqs []uint64
	for offset := range 4 {
		update := yjstest.EncodeInsertion(1, length+offset, "y")
		if offset == 1 {
			update = yjstest.JoinReplacement(update, yjstest.EncodeDeletion(1, 0, 1))
		}
		request := &wire.Append{ClientId: "editor", FirstClientSeq: uint64(offset + 1), Edits: [][]byte{update}, Flags: wire.FlagYjs}
		session.node.Do(func() {
			session.Append(request, func(response *wire.Response) {
				require.Nil(t, response.Error)
				seqs = append(seqs, response.Acks[0].FirstSeq)
			})
		})
	}
	c.RunFor(3 * time.Second)
	require.ElementsMatch(t, []uint64{2, 3, 4, 5}, seqs)
}

// parkingRun hands a document the replacements of one Yjs client in a random order, each for another subject.
type parkingRun struct {
	*cluster
	random *rand.Rand
	// content has the edits up to seq, whose subjects are in seenSubjects.
	content      yjs.Document
	seq          uint64
	seenSubjects []string
}

func TestParkedUpdatesAreReleasedOnceAndInOrderUnderFaults(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const updateCount = 24
			r := &parkingRun{cluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 0))}
			var updates [][]byte
			var subjects []string
			var indexes []int
			for index, clock := 0, 0; index < updateCount; index++ {
				// A large update is released in other log entries than its dependency, so a fault can separate them.
				text := strings.Repeat("x", []int{1, 1, 200_000}[r.random.IntN(3)])
				updates = append(updates, yjstest.JoinReplacement(yjstest.EncodeInsertion(1, clock, text), yjstest.EncodeDeletion(1, clock, 1)))
				subjects, indexes, clock = append(subjects, fmt.Sprint("author", index)), append(indexes, index), clock+len(text)
			}
			r.parkUpdate(subjects[updateCount-1], updates[updateCount-1])
			for block := range slices.Chunk(indexes, 6) {
				r.random.Shuffle(len(block), func(a, b int) { block[a], block[b] = block[b], block[a] })
				for _, index := range block {
					r.submitDuringFault(newAppendRequest(service.NewParkingAppend(subjects[index], updates[index], nil)))
					r.readAndCompact()
				}
			}
			r.RunFor(5 * time.Second)
			r.readAndCompact()
			require.Equal(t, subjects, r.seenSubjects)
		})
	}
}

func (r *parkingRun) drawNode() *world.Node {
	running := slices.DeleteFunc(slices.Clone(r.Nodes()), func(node *world.Node) bool { return !node.IsRunning() })
	return running[r.random.IntN(len(running))]
}

func (r *parkingRun) submitUntilAnswered(request *wire.Request) *wire.Response {
	for range 20 {
		if response := r.Submit(r.drawNode(), documentID, request.CloneVT()); response != nil && !response.Error.IsRetryable() {
			require.Nil(r.t, response.Error)
			return response
		}
	}
	require.FailNow(r.t, "the document stays unavailable")
	return nil
}

// submitDuringFault starts an attempt at the owner, interrupts it at a random time, and repeats it elsewhere.
func (r *parkingRun) submitDuringFault(request *wire.Request) {
	owner := r.FindNode(location.Owner(r.submitUntilAnswered(wire.NewLocateRequest()).Location.Record).Name)
	testbed.ConnectTo(owner).Submit(documentID, request.CloneVT(), func(*wire.Response) {})
	r.RunFor(time.Duration(r.random.Int64N(int64(2 * nearRTT))))
	switch r.random.IntN(4) {
	case 0:
		owner.CutPower()
		defer func() {
			owner.Start()
			r.RunFor(5 * time.Second)
		}()
	case 1:
		defer r.Isolate(owner).Heal()
		r.RunFor(2 * time.Second)
	case 2:
		move := &wire.Move{Site: getSiteName(r.random.IntN(2 * sitesPerArea))}
		testbed.ConnectTo(owner).Submit(documentID, &wire.Request{Operation: &wire.Request_Move{Move: move}}, func(*wire.Response) {})
	}
	r.submitUntilAnswered(request)
}

func (r *parkingRun) readAndCompact() {
	for hasMore := true; hasMore; {
		page := r.submitUntilAnswered(&wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: r.seq}}}).Page
		for _, edit := range page.Edits {
			r.content.Apply(yjs.ParseValidUpdate(edit.Data))
			r.seq, r.seenSubjects = edit.Seq, append(r.seenSubjects, edit.Subject)
		}
		hasMore = r.seq < page.Seq
	}
	if r.random.IntN(4) == 0 {
		r.submitUntilAnswered(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: r.seq, Data: r.content.EncodeDifference(nil)}}})
	}
}
