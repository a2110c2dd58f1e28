package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func newHTTPAppend(clientID string, clientSeq uint64) *wire.Request {
	edit := &wire.Append{ClientId: clientID, FirstClientSeq: clientSeq, Edits: [][]byte{{byte(clientSeq)}}}
	return &wire.Request{Operation: &wire.Request_Append{Append: edit}}
}

func (s *script) appendAt(site, clientID string, clientSeq uint64) *wire.Error {
	return s.Submit(s.getNode(site), s.id, newHTTPAppend(clientID, clientSeq)).Error
}

// startDelayedAppend submits request at G, and returns the function that lets it reach sites.
func (s *script) startDelayedAppend(request *wire.Request, sites string) (deliver func() *wire.Error) {
	heal := s.partitionSites("G", sites)
	var lateResponse *wire.Response
	s.submitRequest(s.getNode("G"), request, func(response *wire.Response) { lateResponse = response })
	return func() *wire.Error {
		heal()
		require.True(s.t, s.RunUntil(10*time.Second, func() bool { return lateResponse != nil }))
		return lateResponse.Error
	}
}

// An HTTP client gives up on G, and repeats its request at A. Nothing in the two says that they belong together.
func TestStartedAttemptHasNoEffectAfterItsRepetitionIsRefused(t *testing.T) {
	for name, disturb := range map[string]func(*script){
		"the owner stays":        func(*script) {},
		"the owner restarts":     func(s *script) { s.restartNodes(s.getNode("A")) },
		"the refusal is evicted": (*script).evictRefusals,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.writeAt("G")
			deliver := s.startDelayedAppend(newHTTPAppend("writer", 2), "ABC")
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, s.appendAt("A", "writer", 2).GetCode())
			require.Nil(t, s.appendAt("A", "writer", 1))
			disturb(s)
			require.Contains(t, deliver().GetMessage(), "earlier attempt of a refused append")
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, s.appendAt("G", "writer", 3).GetCode())
			require.Nil(t, s.appendAt("G", "writer", 2))
		})
	}
}

func TestRefusedAppendFencesNoOtherEdit(t *testing.T) {
	s := newScript(t)
	s.writeAt("G")
	for range 100 {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, s.appendAt("A", "faulty", 2).GetCode())
	}
	// A refusal whose edit is then accepted needs no entry any longer.
	for clientSeq := uint64(1); clientSeq < 200; clientSeq += 2 {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, s.appendAt("A", "pipelining", clientSeq+1).GetCode())
		require.Nil(t, s.appendAt("A", "pipelining", clientSeq))
		require.Nil(t, s.appendAt("A", "pipelining", clientSeq+1))
	}
	require.Nil(t, s.appendAt("G", "faulty", 1))
	require.Nil(t, s.appendAt("F", "writer", 1))
}

// evictRefusals makes the document refuse more appends than it lists.
func (s *script) evictRefusals() {
	for range 2 {
		refusedCount := 0
		for index := range 35 {
			s.submitRequest(s.getNode("A"), newHTTPAppend(fmt.Sprint("faulty-", s.Now(), index), 2), func(response *wire.Response) {
				require.Equal(s.t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, response.Error.GetCode())
				refusedCount++
			})
		}
		require.True(s.t, s.RunUntil(time.Second, func() bool { return refusedCount == 35 }))
	}
}

// The count that the 503 brings to G is below the evicted one at each later attempt.
func TestWriterProceedsWhileOtherClientsAreRefusedContinuously(t *testing.T) {
	s := newScript(t)
	s.writeAt("G")
	s.evictRefusals()
	require.Contains(t, s.appendAt("G", "writer", 1).GetMessage(), "earlier attempt of a refused append")
	for clientSeq := range uint64(3) {
		s.evictRefusals()
		require.Nil(t, s.appendAt("G", "writer", clientSeq+1))
	}
}

// Between two attempts of the writer, one client is refused more often than the document lists.
func TestWriterProceedsWhileAnotherClientIsRefusedContinuously(t *testing.T) {
	s := newScript(t)
	s.writeAt("G")
	nextRefusedSeq := uint64(2)
	for range 10 {
		for range 100 {
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, s.appendAt("A", "faulty", nextRefusedSeq).GetCode())
			nextRefusedSeq++
		}
		failure := s.appendAt("G", "writer", 1)
		if failure == nil {
			return
		}
		require.Contains(t, failure.GetMessage(), "earlier attempt of a refused append")
	}
	require.Fail(t, "10 attempts of an append that was never refused got unavailable")
}

func TestStartedAttemptOfAWriterThatHasPassedTheEvictedCountHasNoEffectAfterItsRefusal(t *testing.T) {
	s := newScript(t)
	s.writeAt("G")
	s.evictRefusals()
	require.Contains(t, s.appendAt("G", "writer", 1).GetMessage(), "earlier attempt of a refused append")
	deliver := s.startDelayedAppend(newHTTPAppend("writer", 2), "ABC")
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, s.appendAt("A", "writer", 2).GetCode())
	require.Nil(t, s.appendAt("A", "writer", 1))
	s.evictRefusals()
	require.Contains(t, deliver().GetMessage(), "earlier attempt of a refused append")
}

// A document that does not exist has no log for a fence.
func TestStartedAttemptHasNoEffectAfterAMissingDocumentRefusesItsRepetition(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	deliver := s.startDelayedAppend(newDependentAppend(), anySite)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, s.Submit(s.getNode("A"), s.id, newDependentAppend()).Error.GetCode())
	require.Nil(t, s.appendAt("A", "writer", 1))
	require.NotNil(t, deliver(), "the edit was applied after the refusal of its repetition")
	s.RunFor(10 * time.Second)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, s.appendAt("A", "writer", 3).GetCode())
	require.Nil(t, s.Submit(s.getNode("G"), s.id, newDependentAppend()).Error)
}

// G finds the document in time, so only the delay of the refusal keeps the two answers consistent.
func TestMissingDocumentRefusesNoRepetitionOfAnAttemptThatFindsIt(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	deliver := s.startDelayedAppend(newDependentAppend(), anySite)
	var repetition *wire.Response
	s.submitRequest(s.getNode("A"), newDependentAppend(), func(response *wire.Response) { repetition = response })
	s.RunFor(time.Second)
	require.Nil(t, s.appendAt("B", "writer", 1))
	deliver()
	require.True(t, s.RunUntil(10*time.Second, func() bool { return repetition != nil }))
	require.True(t, repetition.Error == nil || repetition.Error.IsRetryable(), "%v", repetition.Error)
}

func TestAppendThatNeedsItsDocumentSucceedsAtANodeThatDoesNotKnowIt(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	require.Nil(t, s.appendAt("A", "writer", 1))
	require.Nil(t, s.Submit(s.getNode("G"), s.id, newDependentAppend()).Error)
}

func newDependentAppend() *wire.Request {
	request := newHTTPAppend("writer", 2)
	request.GetAppend().RequiresDocument = true
	return request
}

func newPlainMove(site string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: site}}}
}

// An HTTP client gives up on G, repeats its move at A, and then moves the document again.
func TestStartedMoveWithoutAFenceCountDoesNotUndoALaterMove(t *testing.T) {
	s := newScript(t)
	s.writeAt("G")
	deliver := s.startDelayedAppend(newPlainMove("B"), "ABC")
	require.Nil(t, s.Submit(s.getNode("A"), s.id, newPlainMove("B")).Error)
	require.Nil(t, s.Submit(s.getNode("A"), s.id, newPlainMove("A")).Error)
	require.Contains(t, deliver().GetMessage(), "another move was answered")
	require.Equal(t, "A", location.Owner(s.Submit(s.getNode("A"), s.id, wire.NewLocateRequest()).Location.Record).Site)
	// F has no count either, but its move is new.
	require.Nil(t, s.Submit(s.getNode("F"), s.id, newPlainMove("B")).Error)
}

func TestStartedMoveAtANodeWithAFastClockDoesNotUndoALaterMove(t *testing.T) {
	s := newScript(t)
	s.getNode("G").SetClockOffset(8 * time.Second)
	s.RunFor(20 * time.Second)
	s.writeAt("A")
	s.writeAt("G")
	deliver := s.startDelayedAppend(newPlainMove("B"), "ABC")
	require.Nil(t, s.Submit(s.getNode("A"), s.id, newPlainMove("B")).Error)
	require.Nil(t, s.Submit(s.getNode("A"), s.id, newPlainMove("A")).Error)
	var symptom error
	if deliver() == nil {
		symptom = errors.New("the abandoned move to B succeeded after the move to A")
	}
	knownbug.ExpectFailure(t, symptom)
}

// resumeAttemptAfterRefusal pauses G during an attempt, until a missing document has refused the repetition and has been created.
func resumeAttemptAfterRefusal(t *testing.T, resume func(*world.Node, time.Duration)) *wire.Error {
	const pauseDuration = 2500 * time.Millisecond
	s := newEmptyScript(t, newScriptConfig())
	var attempt, repetition *wire.Response
	s.submitRequest(s.getNode("G"), newDependentAppend(), func(response *wire.Response) { attempt = response })
	s.RunFor(300 * time.Millisecond)
	s.getNode("G").Pause()
	s.submitRequest(s.getNode("A"), newDependentAppend(), func(response *wire.Response) { repetition = response })
	s.RunFor(pauseDuration)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, repetition.GetError().GetCode())
	require.Nil(t, s.appendAt("A", "writer", 1))
	resume(s.getNode("G"), pauseDuration)
	require.True(t, s.RunUntil(10*time.Second, func() bool { return attempt != nil }))
	return attempt.Error
}

func TestAttemptAtAPausedNodeHasNoEffectAfterAMissingDocumentRefusesItsRepetition(t *testing.T) {
	require.NotNil(t, resumeAttemptAfterRefusal(t, func(node *world.Node, _ time.Duration) { node.Resume() }))
}

func TestAttemptAtANodeWithAStoppedClockHasNoEffectAfterItsRepetitionIsRefused(t *testing.T) {
	var symptom error
	if resumeAttemptAfterRefusal(t, (*world.Node).ResumeWithStoppedClock) == nil {
		symptom = errors.New("the edit was applied after the refusal of its repetition")
	}
	knownbug.ExpectFailure(t, symptom)
}
