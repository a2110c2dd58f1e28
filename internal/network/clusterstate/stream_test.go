package clusterstate_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/storage/memory"
)

func newTable(clock *host.Clock, entries ...*wire.ClusterEntry) *clusterstate.Table {
	env := &host.Environment{Clock: clock, Disk: host.NewDisk(memory.New(nil), clock)}
	table := clusterstate.Load(env, disk.TableClusterEntry, func([]*wire.ClusterEntry) {})
	table.MergeEntries(entries...)
	return table
}

// newEntries returns the entries with the keys from first to end.
func newEntries(first, end int, version uint64) (entries []*wire.ClusterEntry) {
	for index := first; index < end; index++ {
		entries = append(entries, &wire.ClusterEntry{Key: fmt.Sprint(index), Version: version})
	}
	return entries
}

// endpoint is one end of a connection that numbers and acknowledges frames as a link does.
type endpoint struct {
	*clusterstate.Stream
	table                                          *clusterstate.Table
	other                                          *endpoint
	sentNumber, receivedNumber, acknowledgedNumber uint64
	inFlight                                       []sentFrame
}

type sentFrame struct {
	frame *wire.Frame
	// senderEntries is nil for a frame without messages.
	senderEntries []*wire.ClusterEntry
}

func connectTables(a, b *clusterstate.Table) *endpoint {
	first := &endpoint{Stream: a.NewStream(), table: a}
	first.other = &endpoint{Stream: b.NewStream(), table: b, other: first}
	return first
}

func (e *endpoint) sendFrame(hasMessages bool) *wire.Frame {
	e.sentNumber++
	sent := sentFrame{frame: &wire.Frame{Number: e.sentNumber, Acknowledged: e.receivedNumber}}
	sent.frame.ClusterUpdate = e.BuildUpdate(e.sentNumber, e.acknowledgedNumber, hasMessages)
	if hasMessages {
		sent.senderEntries = e.table.ListEntries("")
	}
	e.inFlight = append(e.inFlight, sent)
	return sent.frame
}

// deliverFrame requires that a receiver which is not behind has everything that the sender had.
func (e *endpoint) deliverFrame(t *testing.T) {
	sent, receiver := e.inFlight[0], e.other
	e.inFlight = e.inFlight[1:]
	receiver.receivedNumber, receiver.acknowledgedNumber = sent.frame.Number, sent.frame.Acknowledged
	_ = receiver.HandleUpdate(sent.frame.ClusterUpdate.CloneVT()) // The table has no guard.
	for _, entry := range sent.senderEntries {
		if !receiver.IsBehind() && clusterstate.CompareEntries(receiver.table.GetEntry(entry.Key), entry) < 0 {
			t.Fatalf("the receiver lacks entry %v", entry)
		}
	}
}

func TestMessagesNeverOvertakeEntries(t *testing.T) {
	for seed := range uint64(30) {
		random, clock := rand.New(rand.NewPCG(seed, 0)), host.NewClock(time.Time{})
		var tables []*clusterstate.Table
		var endpoints []*endpoint
		for index := range 4 {
			table := newTable(clock, newEntries(index, index+1, 1)...)
			for _, other := range tables {
				e := connectTables(table, other)
				endpoints = append(endpoints, e, e.other)
			}
			tables = append(tables, table)
		}
		for step := range 3000 {
			switch e, action := endpoints[random.IntN(len(endpoints))], random.IntN(20); {
			case action == 0:
				clock.SetNow(clock.Now() + time.Millisecond<<random.IntN(12))
			case action == 1:
				first := random.IntN(100)
				e.table.MergeEntries(newEntries(first, first+1<<random.IntN(8)/2+1, uint64(step))...)
			case action < 9 || len(e.inFlight) == 0:
				e.sendFrame(random.IntN(3) > 0)
			case action == 9:
				e.inFlight = e.inFlight[1:]
			default:
				e.deliverFrame(t)
			}
		}
		for range 4 {
			for _, e := range endpoints {
				for e.sendFrame(true); len(e.inFlight) > 0; {
					e.deliverFrame(t)
				}
			}
		}
		for _, e := range endpoints {
			require.False(t, e.IsBehind() || e.HasUnsentChanges(), "seed %d", seed)
		}
	}
}

func TestDialNeedsNoRequestWhileChangesSpread(t *testing.T) {
	clock := host.NewClock(time.Time{})
	a, b := newTable(clock, newEntries(0, 3700, 1)...), newTable(clock, newEntries(0, 3700, 1)...)
	clock.SetNow(time.Minute)
	a.MergeEntries(newEntries(0, 10, 2)...)
	b.MergeEntries(newEntries(5, 60, 3)...)
	e := connectTables(a, b)
	require.Less(t, e.sendFrame(true).SizeVT(), 120)
	e.deliverFrame(t)
	require.False(t, e.other.IsBehind())
}

func TestNodeThatMissedChangesMergesNoneBeforeTheAnswer(t *testing.T) {
	clock := host.NewClock(time.Time{})
	a, b := newTable(clock, newEntries(0, 3700, 1)...), newTable(clock, newEntries(10, 3700, 1)...)
	clock.SetNow(time.Minute)
	a.MergeEntries(&wire.ClusterEntry{Key: "recent"})
	e := connectTables(a, b)
	e.sendFrame(true)
	e.deliverFrame(t)
	require.Nil(t, b.GetEntry("recent"))

	e.other.sendFrame(false)
	e.other.deliverFrame(t)
	require.Less(t, len(e.sendFrame(false).ClusterUpdate.Entries), 150)
	e.deliverFrame(t)
	require.False(t, e.other.IsBehind())
	require.Len(t, b.ListEntries(""), 3701)
}

func TestDialInALargeBurstCarriesNoEntries(t *testing.T) {
	clock := host.NewClock(time.Time{})
	a, b := newTable(clock, newEntries(0, 300, 1)...), newTable(clock, newEntries(0, 300, 1)...)
	clock.SetNow(time.Minute)
	a.MergeEntries(newEntries(0, 100, 2)...)
	e := connectTables(a, b)
	require.Empty(t, e.sendFrame(true).ClusterUpdate.Entries)
	e.deliverFrame(t)
	require.True(t, e.other.IsBehind())
}
