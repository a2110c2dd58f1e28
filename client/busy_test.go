package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

const busyDuration = 700 * time.Millisecond

var busyNotice = &protocol.ServerMessage{
	Body: &protocol.ServerMessage_Busy{Busy: &protocol.Busy{DurationMs: uint32(busyDuration.Milliseconds()), MaxRequests: 1}},
}

func connectToBusyNode(t *testing.T) (*client.Client, *scriptedConn, chan *scriptedConn) {
	c, dials := startScriptedClient(t)
	conn := <-dials
	sendFrame(conn, newHello("paris"), busyNotice)
	require.Empty(t, conn.takeMessages())
	return c, conn, dials
}

func TestBusyNodeGetsOneAppendAtATimeUntilItsNoticeExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, conn, _ := connectToBusyNode(t)
		session := openSession(t, c, "notes", client.SessionOptions{})
		id := conn.takeOnlyMessage(t).Id
		submitEdit(t, session, "a")
		conn.takeOnlyMessage(t)
		for _, data := range []string{"b", "c"} {
			submitEdit(t, session, data)
			require.Empty(t, conn.takeMessages())
		}
		sendFrame(conn, newAppendResult(id, &protocol.AppendResult{FirstClientSeq: 1, Acks: []*protocol.Ack{{FirstSeq: 1, Count: 1}}}))
		require.Len(t, conn.takeOnlyMessage(t).GetAppend().GetEdits(), 2)

		submitEdit(t, session, "d")
		time.Sleep(busyDuration)
		messages := conn.takeMessages()
		require.Len(t, messages, 2)
		require.NotNil(t, messages[0].GetPing())
		require.EqualValues(t, 4, messages[1].GetAppend().GetFirstClientSeq())
	})
}

func TestBusyNodeGetsOpensOfEditsBeforeOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, conn, _ := connectToBusyNode(t)
		openSession(t, c, "first", client.SessionOptions{})
		openSession(t, c, "idle", client.SessionOptions{})
		openSession(t, c, "closed", client.SessionOptions{}).Close()
		submitEdit(t, openSession(t, c, "edited", client.SessionOptions{}), "a")
		go c.Locate(t.Context(), "located") //nolint:errcheck // It gets no answer.

		sendFrame(conn, newOpened(conn.takeOnlyMessage(t).Id, 0))
		messages := conn.takeMessages()
		require.Len(t, messages, 2)
		require.Equal(t, "edited", messages[0].GetOpen().GetDocumentId())
		require.True(t, messages[0].GetOpen().GetHasEdits())
		sendFrame(conn, newOpened(messages[0].Id, 0))
		open := conn.takeOnlyMessage(t)
		require.Equal(t, "idle", open.GetOpen().GetDocumentId())
		sendFrame(conn, newOpened(open.Id, 0))
		require.Equal(t, "located", conn.takeOnlyMessage(t).GetRequest().GetDocumentId())
	})
}

func TestClientStaysWithBusyNodeUntilItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, conn, dials := connectToBusyNode(t)
		session := openSession(t, c, "notes", client.SessionOptions{})
		conn.takeOnlyMessage(t)
		for index := range byte(10) {
			require.NoError(t, session.SetPresence([]byte{index}))
			time.Sleep(310 * time.Millisecond)
			sendFrame(conn, busyNotice)
		}
		var states []byte
		for _, message := range conn.takeMessages() {
			require.Nil(t, message.GetPing())
			states = append(states, message.GetSetPresence().GetData()...)
		}
		require.Equal(t, []byte{0, 3, 6, 9}, states)
		require.Empty(t, dials)

		time.Sleep(time.Second)
		require.NotEmpty(t, dials)
	})
}

func TestRecentlyBusyNodeIsPingedLaterButLeftWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, conn, dials := connectToBusyNode(t)
		time.Sleep(busyDuration - time.Millisecond)
		sendFrame(conn, busyNotice)
		time.Sleep(busyDuration - time.Millisecond)
		sendFrame(conn, busyNotice) // The notices cover the time of the client's second RTT sample.
		time.Sleep(5 * time.Second)
		openSession(t, c, "notes", client.SessionOptions{})
		time.Sleep(500 * time.Millisecond)
		require.NotNil(t, conn.takeOnlyMessage(t).GetOpen())
		time.Sleep(500 * time.Millisecond)
		require.NotEmpty(t, dials)
	})
}

func TestIdleClientPingsARecentlyBusyNodeLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, conn, _ := connectToBusyNode(t)
		for range 20 {
			time.Sleep(busyDuration / 2)
			sendFrame(conn, busyNotice)
		}
		time.Sleep(24 * time.Second)
		require.Empty(t, conn.takeMessages())
		time.Sleep(time.Second)
		require.NotNil(t, conn.takeOnlyMessage(t).GetPing())
	})
}

func TestOverloadedNodeIsNotDialledBeforeItsRetryHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dials := startScriptedClient(t)
		refusal := &protocol.Error{Code: protocol.CodeOverloaded, Retryable: true, RetryAfterMs: 10_000}
		for range 2 {
			sendFrame(<-dials, &protocol.ServerMessage{Body: &protocol.ServerMessage_GoAway{GoAway: refusal}})
		}
		refusedAt := time.Now()
		<-dials
		require.GreaterOrEqual(t, time.Since(refusedAt), 10*time.Second)
	})
}

func TestSlowHandshakeDoesNotDelayALaterFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		conn := <-dials
		time.Sleep(2 * time.Second)
		sendFrame(conn, newHello("paris"), busyNotice)
		session := openSession(t, c, "notes", client.SessionOptions{})
		id := conn.takeOnlyMessage(t).Id
		submitEdit(t, session, "a")
		conn.takeOnlyMessage(t)
		sendFrame(conn, newAppendResult(id, &protocol.AppendResult{FirstClientSeq: 1, Acks: []*protocol.Ack{{FirstSeq: 1, Count: 1}}}))
		dialCount := len(dials)
		submitEdit(t, session, "b")
		time.Sleep(time.Second)
		require.Greater(t, len(dials), dialCount)
	})
}

func TestQueueingDelayDecaysBetweenFrequentPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		conn := <-dials
		sendFrame(conn, newHello("paris"))
		for index := range 12 {
			pong := &protocol.Pong{Nonce: (<-conn.received).GetPing().GetNonce(), KeepaliveMs: 1400}
			if index == 0 {
				time.Sleep(300 * time.Millisecond)
			}
			sendFrame(conn, &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: pong}})
		}
		require.Empty(t, dials)
		openSession(t, c, "notes", client.SessionOptions{})
		time.Sleep(400 * time.Millisecond)
		require.NotEmpty(t, dials)
	})
}

func TestRequestsBeyondTheCreditsWaitInOrderAndHoldNoOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		conn, hello := <-dials, newHello("paris")
		hello.GetHello().Limits = &protocol.Limits{MaxRequests: 1}
		sendFrame(conn, hello)
		conn.takeMessages()
		for _, documentID := range []string{"first", "second", "third"} {
			go c.Locate(t.Context(), documentID) //nolint:errcheck // Only the order of the requests matters.
			synctest.Wait()
		}
		request := conn.takeOnlyMessage(t)
		openSession(t, c, "notes", client.SessionOptions{})
		require.NotNil(t, conn.takeOnlyMessage(t).GetOpen())
		for _, expectedID := range []string{"second", "third"} {
			response := &protocol.Response{Error: protocol.NewError(protocol.CodeNotFound, "missing")}
			sendFrame(conn, &protocol.ServerMessage{Id: request.Id, Body: &protocol.ServerMessage_Response{Response: response}})
			request = conn.takeOnlyMessage(t)
			require.Equal(t, expectedID, request.GetRequest().GetDocumentId())
		}
	})
}
