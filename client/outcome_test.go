package client_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func newClosed(id uint32, code string) *protocol.ServerMessage {
	return &protocol.ServerMessage{Id: id, Body: &protocol.ServerMessage_Closed{Closed: &protocol.Error{Code: code}}}
}

func TestEndOfASessionIsNoRefusalOfAnUnansweredEdit(t *testing.T) {
	for name, test := range map[string]struct {
		isUnknown  bool
		endSession func(conn *scriptedConn, id uint32, dials chan *scriptedConn)
	}{
		"the only Open is refused": {false, func(conn *scriptedConn, id uint32, _ chan *scriptedConn) {
			sendFrame(conn, newClosed(id, protocol.CodePermissionDenied))
		}},
		"the open session is closed": {true, func(conn *scriptedConn, id uint32, _ chan *scriptedConn) {
			sendFrame(conn, newOpened(id, 0), newClosed(id, protocol.CodePermissionDenied))
		}},
		"the Open after a reconnect is refused": {true, func(conn *scriptedConn, _ uint32, dials chan *scriptedConn) {
			conn.Close()
			conn = acceptConnection(dials)
			sendFrame(conn, newClosed(takeLastMessage(conn).Id, protocol.CodePermissionDenied))
		}},
		"the connection ends with a terminal error": {true, func(conn *scriptedConn, _ uint32, _ chan *scriptedConn) {
			failure := &protocol.Error{Code: protocol.CodeProtocolViolation}
			sendFrame(conn, &protocol.ServerMessage{Body: &protocol.ServerMessage_GoAway{GoAway: failure}})
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, dials := startScriptedClient(t)
			session := openSession(t, c, "notes", client.SessionOptions{})
			submitEdit(t, session, "x")
			conn := acceptConnection(dials)
			test.endSession(conn, takeLastMessage(conn).Id, dials)
			<-session.Done()
			require.Equal(t, test.isUnknown, errors.Is(session.Err(), client.ErrOutcomeUnknown), name)

			// An earlier session of the checkpoint may have saved the edit.
			c, dials = startScriptedClient(t)
			resumed := resumeWithEdits(t, c, session.Checkpoint())
			conn = acceptConnection(dials)
			sendFrame(conn, newClosed(takeLastMessage(conn).Id, protocol.CodePermissionDenied))
			<-resumed.Done()
			require.ErrorIs(t, resumed.Err(), client.ErrOutcomeUnknown, name)
		})
	}
}

func TestExpiredTokensAfterAnUnansweredEditHaveUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClientWithConfig(t, client.Config{Token: func(context.Context, string) (string, error) { return "cached", nil }})
		session := openSession(t, c, "notes", client.SessionOptions{})
		submitEdit(t, session, "x")
		conn := acceptConnection(dials)
		sendFrame(conn, newOpened(takeLastMessage(conn).Id, 0))
		conn.Close()
		conn = acceptConnection(dials)
		for {
			select {
			case message := <-conn.received:
				if message.GetOpen() != nil {
					sendFrame(conn, newClosed(message.Id, protocol.CodeTokenExpired))
				}
			case <-session.Done():
				require.Equal(t, protocol.CodeTokenExpired, client.GetErrorCode(session.Err()))
				require.ErrorIs(t, session.Err(), client.ErrOutcomeUnknown)
				return
			}
		}
	})
}

func TestTokenFailureAfterAnUnansweredRequestHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris")
	var hasAttempt atomic.Bool
	cluster.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		execute()
		hasAttempt.Store(true)
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
	})
	c, _ := cluster.newClient(client.Config{Token: func(context.Context, string) (string, error) {
		if hasAttempt.Load() {
			return "", errors.New("logged out")
		}
		return "token", nil
	}})
	_, err := c.Create(newContext(t), "notes")
	require.ErrorContains(t, err, "logged out")
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

// startClusterWithSubjects returns a constructor of clients whose tokens arrive after the first edit of a session.
func startClusterWithSubjects(t *testing.T) (*testCluster, func(subject string) *client.Client) {
	issuer := authtest.NewIssuer(t)
	cluster := startCluster(t, gateway.Config{Verifier: issuer.Verifier}, "paris")
	return cluster, func(subject string) *client.Client {
		claims := auth.Claims{Document: new("notes"), Permissions: []auth.Permission{auth.Write}}
		claims.Subject = subject
		c, _ := cluster.newClient(client.Config{Token: func(context.Context, string) (string, error) {
			time.Sleep(50 * time.Millisecond)
			return issuer.SignClaims(claims, time.Hour), nil
		}})
		return c
	}
}

func TestNewEditOfAResumedSessionKeepsItsOwnSubject(t *testing.T) {
	for _, inherited := range [][]client.PendingEdit{nil, {{Data: []byte("alice"), Subject: "alice"}}} {
		cluster, newClient := startClusterWithSubjects(t)
		first := openSession(t, newClient("alice"), "notes", client.SessionOptions{})
		appendEdit(t, first, "alice")
		checkpoint := closeWithCheckpoint(t, first)
		checkpoint.Edits = inherited
		editCount := 1 + len(inherited)
		for index, subject := range []string{"bob", "alice", "bob"} {
			session := resumeWithEdits(t, newClient(subject), checkpoint)
			if index == 0 {
				if _, err := session.Submit([]byte("bob")); err == nil {
					editCount++
				}
			}
			_ = session.Flush(newContext(t)) // It fails at an edit of the other user.
			checkpoint = closeWithCheckpoint(t, session)
		}
		require.Empty(t, checkpoint.Edits)
		require.Len(t, cluster.readEdits("notes"), editCount)
		result, err := newClient("alice").ReadAll(newContext(t), "notes", 0)
		require.NoError(t, err)
		for _, edit := range result.Edits {
			require.Equal(t, string(edit.Data), edit.GetSubject())
		}
	}
}

func TestCheckpointResumesAfterACrashIfTheClusterIgnoresTokens(t *testing.T) {
	t.Parallel()
	cluster, _ := startClient(t)
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "bob"}).SignedString([]byte("key"))
	require.NoError(t, err)
	c, _ := cluster.newClient(client.Config{Token: func(context.Context, string) (string, error) { return token, nil }})
	checkpoint := client.Checkpoint{DocumentID: "notes", ClientID: "device", NextClientSeq: 1}
	checkpoint.Edits = slices.Repeat([]client.PendingEdit{{Data: []byte("bob"), Subject: "bob"}}, protocol.MaxUnacknowledgedEdits+1)
	for range 2 {
		require.NoError(t, resumeWithEdits(t, c, checkpoint).Flush(newContext(t)))
	}
	require.Len(t, cluster.readEdits("notes"), len(checkpoint.Edits))
}

func TestCheckpointIsNotSentUnderAnotherSubject(t *testing.T) {
	t.Parallel()
	cluster, newClient := startClusterWithSubjects(t)
	alice := newClient("alice")
	session := openSession(t, alice, "notes", client.SessionOptions{})
	appendEdit(t, session, "saved")
	alice.SetSites(nil)
	submitEdit(t, session, "unsaved")
	checkpoint := closeWithCheckpoint(t, session)

	err := resumeWithEdits(t, newClient("bob"), checkpoint).Flush(newContext(t))
	require.Equal(t, protocol.CodePermissionDenied, client.GetErrorCode(err))
	require.NoError(t, resumeWithEdits(t, newClient("alice"), checkpoint).Flush(newContext(t)))
	require.Equal(t, []string{"saved", "unsaved"}, cluster.readEdits("notes"))
}

func TestCheckpointWithoutASubjectIsNotAppliedAgainUnderAnAlias(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checkpoint := client.Checkpoint{DocumentID: "notes", ClientID: "released", NextClientSeq: 1, Edits: []client.PendingEdit{{Data: []byte("x")}}}
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "bob"}).SignedString([]byte("key"))
		require.NoError(t, err)
		// The second checkpoint has Bob's subject, which says nothing about the edit.
		for range 2 {
			c, dials := startScriptedClientWithConfig(t, client.Config{Token: func(context.Context, string) (string, error) { return token, nil }})
			session := resumeWithEdits(t, c, checkpoint)
			require.True(t, takeLastMessage(acceptConnection(dials)).GetAppend().GetRefusesAlias())
			checkpoint = closeWithCheckpoint(t, session)
		}
	})
}
