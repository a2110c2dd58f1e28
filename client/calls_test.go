package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

func TestCallWithEndedContextHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	session := openSession(t, c, "notes", client.SessionOptions{})
	appendEdit(t, session, "first")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, c.Delete(ctx, "notes"), context.Canceled)
	_, err := session.Append(ctx, []byte("canceled"))
	require.ErrorIs(t, err, context.Canceled)
	appendEdit(t, session, "second")
	require.Equal(t, []string{"first", "second"}, cluster.readEdits("notes"))
}

func TestCheckpointKeepsConditionsAndCopiesOfReusedBuffer(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	c.SetSites(nil)
	session := openSession(t, c, "notes", client.SessionOptions{})
	buffer := []byte("a")
	_, err := session.Submit(buffer)
	require.NoError(t, err)
	buffer[0] = 'b'
	go func() { _, _ = session.AppendIf(t.Context(), 0, buffer) }()
	require.Eventually(t, func() bool { return session.PendingCount() == 2 }, testTimeout, time.Millisecond)
	submitEdit(t, session, "c")
	session.Close()
	_, unconditional := session.PendingEdits()
	require.Equal(t, [][]byte{[]byte("a"), []byte("c")}, unconditional)

	var checkpoint client.Checkpoint
	encoded, err := json.Marshal(session.Checkpoint())
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &checkpoint)))
	c.SetSites(cluster.sites)
	conflicts := make(chan string, 1)
	resumed, err := c.Resume(checkpoint, client.SessionOptions{
		OnConflict: func(edit client.PendingEdit, _ error) { conflicts <- string(edit.Data) },
	})
	require.NoError(t, err)
	require.NoError(t, resumed.Flush(newContext(t)))
	require.Equal(t, "b", receiveValue(t, conflicts))
	require.Equal(t, []string{"a", "c"}, cluster.readEdits("notes"))
}

func TestCallbackMayWaitForAnswers(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	mirror, results := openSession(t, c, "mirror", client.SessionOptions{}), make(chan error, 3)
	source := openSession(t, c, "notes", client.SessionOptions{OnPage: func(page *client.Page) {
		_, appendErr := mirror.Append(newContext(t), page.Edits[0].Data)
		_, readErr := c.ReadAll(newContext(t), "mirror", 0)
		results <- errors.Join(appendErr, readErr)
	}})
	submitEdit(t, source, "a")
	require.NoError(t, receiveValue(t, results))
	appendEdit(t, source, "b")
	appendEdit(t, source, "c")
	require.NoError(t, errors.Join(receiveValue(t, results), receiveValue(t, results)))
	require.Equal(t, []string{"a", "b", "c"}, cluster.readEdits("mirror"))
}

func TestCallsFailWhenBlockedCallbackFillsBacklog(t *testing.T) {
	t.Parallel()
	_, c := startClient(t)
	released := make(chan struct{})
	var session *client.Session
	for range 8 {
		session = openSession(t, c, "notes", client.SessionOptions{OnPage: func(*client.Page) { <-released }})
	}
	var err error
	for err == nil {
		_, err = session.Append(newContext(t), make([]byte, protocol.MaxEditBytes))
	}
	require.ErrorIs(t, err, client.ErrCallbackBlocked)
	close(released)
	require.Eventually(t, func() bool { return session.PendingCount() == 0 }, testTimeout, time.Millisecond)
}

func TestRefusalAfterUnansweredAttemptHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	isFirstAttempt := false
	cluster.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		isFirstAttempt = !isFirstAttempt
		if isFirstAttempt {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
		} else {
			done(execute())
		}
	})
	session := openSession(t, c, "notes", client.SessionOptions{})
	appendEdit(t, session, "first")
	_, err := session.AppendIf(newContext(t), 0, nil)
	require.Equal(t, protocol.CodeExpectedSeqMismatch, client.GetErrorCode(err))
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)

	_, err = session.AppendIf(newContext(t), 2, nil)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Len(t, session.Checkpoint().Edits, 1)
	require.ErrorIs(t, c.Delete(newContext(t), "missing"), client.ErrOutcomeUnknown)
}

func TestRepeatedMoveFencesItsFirstAttempt(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	appendEdit(t, openSession(t, c, "notes", client.SessionOptions{}), "edit")
	attempts, fenceCount := make(chan *wire.Request, 10), uint64(0)
	cluster.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		response := execute()
		if request.GetMove() == nil {
			fenceCount++
			response.Location.FenceCount = fenceCount
		} else if attempts <- request; fenceCount == 1 {
			response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no owner answered in time")
		}
		done(response)
	})
	_, err := c.Move(newContext(t), "notes", "london")
	require.NoError(t, err)
	for index := range uint64(2) {
		attempt := receiveValue(t, attempts)
		require.Equal(t, []any{true, index + 1, index > 0}, []any{attempt.IsFencedByClient, attempt.FenceCount, attempt.HasAbandonedAttempt})
	}
}
