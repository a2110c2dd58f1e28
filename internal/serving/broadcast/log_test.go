package broadcast

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testSliceBytes = 64 << 10

// state has the value 0 for a removal.
type state struct{ key, value int }

type recorder struct {
	reader        *Reader[state]
	states        map[int]int
	isBlocked     bool
	receivedCount int
}

func (r *recorder) IsReadyForChanges() bool { return !r.isBlocked }

func (r *recorder) ReceiveChanges(values []state) {
	r.receivedCount += len(values)
	for _, change := range values {
		if r.states[change.key] = change.value; change.value == 0 {
			delete(r.states, change.key)
		}
	}
}

func addRecorder(log *Log[int, state], key int) *recorder {
	added := &recorder{states: map[int]int{}}
	added.reader = log.AddReader(strconv.Itoa(key), added)
	return added
}

func applyState(log *Log[int, state], key, value, sizeBytes int) {
	log.Apply(Change[int, state]{Key: key, Value: state{key, value}, Author: strconv.Itoa(key), SizeBytes: sizeBytes, IsRemoval: value == 0})
}

// deliverAll returns the time at which every recipient is current.
func deliverAll(log *Log[int, state], now time.Duration) time.Duration {
	for delay, hasMore := time.Duration(0), true; hasMore; now += delay {
		delay, hasMore = log.Deliver(now, testSliceBytes)
	}
	return now
}

func TestEveryRecipientConvergesToTheTable(t *testing.T) {
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Duration(0)
		var log Log[int, state]
		table, recorders := map[int]int{}, make([]*recorder, 8)
		for step := 1; step <= 1000; step++ {
			key, index := random.IntN(40), random.IntN(len(recorders))
			switch action := random.IntN(20); {
			case action < 7:
				table[key] = step
				applyState(&log, key, step, random.IntN(100<<10))
			case action < 12:
				delete(table, key)
				applyState(&log, key, 0, 10)
			case action < 17:
				now += time.Duration(random.IntN(30)) * time.Millisecond
				log.Deliver(now, random.IntN(1<<20))
			case recorders[index] == nil:
				recorders[index] = addRecorder(&log, index)
			case action < 19:
				recorders[index].isBlocked = !recorders[index].isBlocked
			default:
				log.RemoveReader(recorders[index].reader)
				recorders[index] = nil
			}
		}
		for _, r := range recorders {
			if r != nil {
				r.isBlocked = false
			}
		}
		deliverAll(&log, now)
		for index, r := range recorders {
			if r != nil {
				expected := maps.Clone(table)
				delete(expected, index)
				require.Equal(t, expected, r.states, "seed %d, recipient %d", seed, index)
			}
		}
	}
}

func TestCrowdIsServedInSlicesAtTheRate(t *testing.T) {
	const crowdCount, stateBytes = 1000, 100
	var log Log[int, state]
	var recorders []*recorder
	for key := range crowdCount {
		recorders = append(recorders, addRecorder(&log, key))
		applyState(&log, key, 1, stateBytes)
	}
	log.Deliver(0, testSliceBytes)
	receivedCount := 0
	for _, r := range recorders {
		receivedCount += r.receivedCount
	}
	require.InDelta(t, testSliceBytes, receivedCount*stateBytes, 2*roundBytes/crowdCount)
	require.Greater(t, deliverAll(&log, 0), computeDuration(crowdCount*(crowdCount-1)*stateBytes-burstBytes))
	for _, r := range recorders {
		require.Equal(t, crowdCount-1, r.receivedCount)
	}
}

func TestStalledRecipientRetainsNoLaterChurn(t *testing.T) {
	var log Log[int, state]
	stalled := addRecorder(&log, -1)
	applyState(&log, 0, 1, 10)
	deliverAll(&log, 0)
	stalled.isBlocked = true
	for key := range 10_000 {
		applyState(&log, key, 2, 10)
		applyState(&log, key, 0, 10)
		log.RemoveReader(addRecorder(&log, key).reader)
	}
	require.Less(t, len(log.entries)+log.versions.Len()+len(log.due), 4*minGarbageCount)
	stalled.isBlocked = false
	deliverAll(&log, 0)
	require.Empty(t, stalled.states)
	require.Equal(t, 2, stalled.receivedCount)
}

func TestSkippedEntriesCountTowardASlice(t *testing.T) {
	const crowdCount = 2000
	var log Log[int, state]
	// This reader keeps the removals in the log.
	witness := addRecorder(&log, -1)
	for key := range crowdCount {
		applyState(&log, key, 1, 10)
	}
	now := deliverAll(&log, 0)
	witness.isBlocked = true
	for key := range crowdCount {
		applyState(&log, key, 0, 10)
	}
	for key := range crowdCount {
		addRecorder(&log, key)
	}
	log.Deliver(now+time.Second, testSliceBytes)
	require.Positive(t, len(log.current))
	require.Less(t, len(log.current)*crowdCount, 2*testSliceBytes, "one slice has scanned that many entries")
}
