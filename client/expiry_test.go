package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

func acceptConnection(dials chan *scriptedConn) *scriptedConn {
	conn := <-dials
	sendFrame(conn, newHello("paris"))
	return conn
}

func takeLastMessage(conn *scriptedConn) *protocol.ClientMessage {
	messages := conn.takeMessages()
	return messages[len(messages)-1]
}

func TestKnownSeqOfAnEditSurvivesCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		conn := acceptConnection(dials)
		session := openSession(t, c, "notes", client.SessionOptions{})
		sendFrame(conn, newOpened(takeLastMessage(conn).Id, 7))
		synctest.Wait()
		for _, isFirst := range []bool{true, false} {
			submitEdit(t, session, "x")
			request := takeLastMessage(conn).GetAppend()
			require.EqualValues(t, 7, request.GetKnownSeq())
			require.Equal(t, isFirst, request.IsFirstUnacknowledged)
		}
		session.Close()
		_, err := c.Resume(session.Checkpoint(), client.SessionOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 7, takeLastMessage(conn).GetAppend().GetKnownSeq())
	})
}

func TestCheckpointOfAnEarlierLibraryMayHaveBeenSentAtAnyTime(t *testing.T) {
	for version, expected := range []uint64{1, 0} {
		synctest.Test(t, func(t *testing.T) {
			c, dials := startScriptedClient(t)
			conn := acceptConnection(dials)
			session := openSession(t, c, "notes", client.SessionOptions{})
			submitEdit(t, session, "x")
			session.Close()
			checkpoint := session.Checkpoint()
			checkpoint.Version = min(checkpoint.Version, version)
			_, err := c.Resume(checkpoint, client.SessionOptions{})
			require.NoError(t, err)
			require.Equal(t, expected, takeLastMessage(conn).GetAppend().GetKnownSeq())
		})
	}
}

func TestOnlyAGeneratedClientIDClaimsARecentSeq(t *testing.T) {
	for _, test := range []struct {
		options  client.SessionOptions
		expected *uint64
	}{
		{client.SessionOptions{NextClientSeq: 1}, new(uint64(9000))},
		{client.SessionOptions{ClientID: "worker"}, nil},
		{client.SessionOptions{ClientID: "worker", NextClientSeq: 1}, new(uint64(1))},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, dials := startScriptedClient(t)
			conn := acceptConnection(dials)
			session := openSession(t, c, "notes", test.options)
			sendFrame(conn, newOpened(takeLastMessage(conn).Id, 9000))
			synctest.Wait()
			submitEdit(t, session, "x")
			require.Equal(t, test.expected, takeLastMessage(conn).GetAppend().KnownSeq)
		})
	}
}

func TestAlreadyAppliedConfirmsOnlyTheSessionsOwnEdits(t *testing.T) {
	for clientID, expectedPendingCount := range map[string]int{"": 1, "reused": 3} {
		synctest.Test(t, func(t *testing.T) {
			c, dials := startScriptedClient(t)
			session := openSession(t, c, "notes", client.SessionOptions{ClientID: clientID})
			for range 3 {
				submitEdit(t, session, "x")
			}
			conn := acceptConnection(dials)
			failure := &protocol.Error{Code: protocol.CodeAlreadyApplied, NextClientSeq: 3}
			sendFrame(conn, newAppendResult(takeLastMessage(conn).Id, &protocol.AppendResult{FirstClientSeq: 1, Error: failure}))
			synctest.Wait()
			require.Equal(t, expectedPendingCount, session.PendingCount())
			require.Equal(t, clientID != "", session.Err() != nil)
		})
	}
}

func TestHiddenStateIsSentAgainAfterReconnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		conn := acceptConnection(dials)
		session := openSession(t, c, "notes", client.SessionOptions{})
		require.Nil(t, takeLastMessage(conn).GetOpen().Hidden)
		session.SetHidden(true)
		require.True(t, takeLastMessage(conn).GetSetHidden())
		conn.Close()
		require.True(t, takeLastMessage(acceptConnection(dials)).GetOpen().GetHidden())
	})
}
