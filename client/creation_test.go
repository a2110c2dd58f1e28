package client_test

import (
	"encoding/json"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

func TestResumedSessionRequiresTheLabelOfItsCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		session, err := c.Open("notes", client.SessionOptions{Residency: "europe"})
		require.NoError(t, err)
		submitEdit(t, session, "draft")
		session.Close()
		encoded, err := json.Marshal(session.Checkpoint())
		require.NoError(t, err)
		var checkpoint client.Checkpoint
		require.NoError(t, json.Unmarshal(encoded, &checkpoint))

		_, err = c.Resume(checkpoint, client.SessionOptions{})
		require.NoError(t, err)
		conn := <-dials
		sendFrame(conn, newHello("paris"))
		require.NotNil(t, (<-conn.received).GetPing())
		require.Equal(t, "europe", (<-conn.received).GetOpen().GetResidency())
		_, err = c.Resume(checkpoint, client.SessionOptions{Residency: "asia"})
		require.Equal(t, protocol.CodeResidencyConflict, client.GetErrorCode(err))
	})
}

func TestCheckpointHasTheLabelThatItsSessionHasLearned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		session, err := c.Open("notes", client.SessionOptions{})
		require.NoError(t, err)
		conn := <-dials
		sendFrame(conn, newHello("paris"))
		require.NotNil(t, (<-conn.received).GetPing())
		opened := &protocol.Opened{HistoryId: 1, Residency: new("europe")}
		sendFrame(conn, &protocol.ServerMessage{Id: (<-conn.received).Id, Body: &protocol.ServerMessage_Opened{Opened: opened}})
		synctest.Wait()
		require.Equal(t, "europe", session.Checkpoint().Residency)
	})
}

func TestAttemptsOfCreateShareACreationID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		conn := <-dials
		sendFrame(conn, newHello("paris"))
		go func() { _, _ = c.Create(t.Context(), "notes") }()
		require.NotNil(t, (<-conn.received).GetPing())
		first := <-conn.received
		refusal := &protocol.Response{Error: &protocol.Error{Code: protocol.CodeUnavailable, Retryable: true}}
		pong := &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{Nonce: 1}}}
		sendFrame(conn, pong, &protocol.ServerMessage{Id: first.Id, Body: &protocol.ServerMessage_Response{Response: refusal}})
		creationID := first.GetRequest().GetCreate().GetCreationId()
		require.NotZero(t, creationID)
		require.Equal(t, creationID, (<-conn.received).GetRequest().GetCreate().GetCreationId())
	})
}
