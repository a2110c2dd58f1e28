package fabric_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// contender is a closed-loop editor that retries a conditional append as soon as it conflicts.
type contender struct {
	*recorder
	cluster       *cluster
	random        *rand.Rand
	clientID      string
	isConditional bool
	accessRTT     time.Duration
	latencies     []time.Duration
	startedAt     time.Duration
}

func (c *cluster) startContender(index, siteIndex int, accessRTT time.Duration, isConditional bool) *contender {
	editor := &contender{
		cluster: c, random: rand.New(rand.NewPCG(1, uint64(index))),
		clientID: fmt.Sprint(index), isConditional: isConditional, accessRTT: accessRTT,
	}
	editor.recorder = c.openSession(siteIndex, service.OpenOptions{ClientID: editor.clientID, Editor: true})
	editor.startEdit()
	return editor
}

func (e *contender) startEdit() {
	e.startedAt = e.cluster.Now()
	e.sendAttempt()
}

// sendAttempt charges the whole access RTT to the age of the expected seq.
func (e *contender) sendAttempt() {
	request := &wire.Append{ClientId: e.clientID, FirstClientSeq: uint64(len(e.latencies) + 1), Edits: [][]byte{nil}}
	if e.isConditional {
		request.ExpectedSeq = new(uint64(len(e.contents)))
	}
	e.cluster.AfterFunc(e.accessRTT, func() { e.node.Do(func() { e.Append(request, e.handleResponse) }) })
}

func (e *contender) handleResponse(response *wire.Response) {
	const meanThinkTime = 100 * time.Millisecond
	if response.Error != nil {
		require.Equal(e.cluster.t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, response.Error.Code)
		e.sendAttempt()
		return
	}
	e.latencies = append(e.latencies, e.cluster.Now()-e.startedAt)
	e.cluster.AfterFunc(time.Duration(e.random.ExpFloat64()*float64(meanThinkTime)), e.startEdit)
}

func (e *contender) getPercentile(percent int) time.Duration {
	latencies := slices.Sorted(slices.Values(append(e.latencies, e.cluster.Now()-e.startedAt)))
	return latencies[len(latencies)*percent/100]
}

func TestDistantConditionalEditorIsNotStarved(t *testing.T) {
	for _, isConditional := range []bool{true, false} {
		t.Run(fmt.Sprintf("near editors conditional=%t", isConditional), func(t *testing.T) {
			c := newCluster(t)
			var near *contender
			for index := range 4 {
				near = c.startContender(index, 0, 10*time.Millisecond, isConditional)
			}
			distant := c.startContender(4, 5, 200*time.Millisecond-farRTT, true)
			c.RunFor(time.Minute)
			c.moveDocument(1)
			c.RunFor(time.Minute)
			for _, editor := range []*contender{near, distant} {
				t.Logf("editor %s: %d edits, p50 %v, p99 %v",
					editor.clientID, len(editor.latencies), editor.getPercentile(50), editor.getPercentile(99))
				require.Less(t, editor.getPercentile(99), time.Second)
			}
		})
	}
}

func TestReservationNeedsProgressAndExpires(t *testing.T) {
	c := newCluster(t)
	clientSeq := uint64(0)
	timeAppend := func() time.Duration {
		clientSeq++
		startedAt := c.Now()
		c.appendEdits(0, clientSeq, "x")
		return c.Now() - startedAt
	}
	sendConflict := func(expectedSeq uint64) {
		response := c.submitAppend(5, &wire.Append{ClientId: "distant", FirstClientSeq: 1, Edits: [][]byte{nil}, ExpectedSeq: &expectedSeq})
		require.Equal(t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, response.Error.GetCode())
	}
	timeAppend()
	for range 3 {
		sendConflict(0)
		require.Less(t, timeAppend(), 2*nearRTT, "a client that does not catch up delays nobody")
	}
	sendConflict(clientSeq - 1)
	require.InDelta(t, float64(farRTT*3/2), float64(timeAppend()), float64(farRTT), "the holder never retries")
	require.Less(t, timeAppend(), 2*nearRTT)
}
