package document_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
)

func TestAttemptThatIsFencedWhileItsRefusalWaitsIsNotExecutedAgain(t *testing.T) {
	for name, isFinalized := range map[string]bool{"fence of the client": true, "fence of all appends": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			newAppend := func(clientSeq uint64) *wire.Append {
				return &wire.Append{ClientId: "writer", FirstClientSeq: clientSeq, Edits: [][]byte{{byte(clientSeq)}}}
			}
			// startAttempt passes each result of an execution through forward.
			startAttempt := func(split *document.Split, reply func(*wire.Response), forward func(deliver func())) {
				split.ExecuteFenced(document.Attempt{
					Request: &wire.Request{Operation: &wire.Request_Append{Append: newAppend(2)}, HasAbandonedAttempt: true},
					Reply:   reply, IsFinalized: isFinalized,
					Execute: func(request *wire.Request, reply func(*wire.Response)) {
						split.Append(request.GetAppend(), func(response *wire.Response) { forward(func() { reply(response) }) })
					},
				})
			}
			var delayed []func()
			var lateResponse *wire.Response
			final := f.Submit(func(split *document.Split, reply func(*wire.Response)) {
				startAttempt(split, func(response *wire.Response) { lateResponse = response }, func(deliver func()) { delayed = append(delayed, deliver) })
				startAttempt(split, reply, func(deliver func()) { deliver() })
			})
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, final.Error.GetCode())

			require.Nil(t, f.Append(newAppend(1)).Error)
			for ; len(delayed) > 0; delayed = delayed[1:] {
				delayed[0]()
				f.RunUntilIdle()
			}
			require.Len(t, f.ListEdits(0), 1)
			require.Contains(t, []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_UNAVAILABLE, wire.ErrorCode_ERROR_CODE_FENCED}, lateResponse.Error.GetCode())
		})
	}
}

func TestManyWritersProceedWhileOtherClientsAreRefusedContinuously(t *testing.T) {
	const writerCount, refusalsPerRound = 5000, 70
	f := newFixture(t)
	submitAppend := func(clientID string, clientSeq, fenceCount uint64) *wire.Response {
		edits := &wire.Append{ClientId: clientID, FirstClientSeq: clientSeq, Edits: [][]byte{nil}}
		return f.Submit(func(split *document.Split, reply func(*wire.Response)) {
			split.ExecuteFenced(document.Attempt{
				Request: &wire.Request{Operation: &wire.Request_Append{Append: edits}, FenceCount: fenceCount}, Reply: reply, IsFinalized: true,
				Execute: func(request *wire.Request, reply func(*wire.Response)) { split.Append(request.GetAppend(), reply) },
			})
		})
	}
	var latestCount uint64
	refuseAppends := func() {
		for range refusalsPerRound {
			refusal := submitAppend(fmt.Sprint("faulty-", latestCount), 2, latestCount)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, refusal.Error.GetCode())
			latestCount = refusal.FenceCount
		}
	}
	// Each writer has a gateway of its own, which learns a count only from that writer's answers.
	counts, isStored, storedCount := make([]uint64, writerCount), make([]bool, writerCount), 0
	for round := 0; storedCount < writerCount; round++ {
		require.Less(t, round, 6, "only %d writers have stored an edit", storedCount)
		refuseAppends()
		for index := range writerCount {
			if !isStored[index] {
				response := submitAppend(fmt.Sprint("writer-", index), 1, counts[index])
				if counts[index], isStored[index] = response.FenceCount, response.Error == nil; isStored[index] {
					storedCount++
				}
			}
		}
	}

	// An evicted refusal still excludes its attempts.
	refusedID, startCount := fmt.Sprint("faulty-", latestCount), latestCount
	refuseAppends()
	require.Nil(t, submitAppend(refusedID, 1, latestCount).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, submitAppend(refusedID, 2, startCount).Error.GetCode())
}
