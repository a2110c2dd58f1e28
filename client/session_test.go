package client_test

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func startClient(t testing.TB) (*testCluster, *client.Client) {
	cluster := startCluster(t, gateway.Config{}, "paris")
	c, _ := cluster.newClient(client.Config{})
	return cluster, c
}

func TestQueuedEditsShareOneAppendWithinTheWindow(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	c.SetSites(nil)
	session := openSession(t, c, "notes", client.SessionOptions{})
	for range 600 {
		submitEdit(t, session, "")
	}
	var editCounts []int
	cluster.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		editCounts = append(editCounts, len(request.GetAppend().Edits))
		done(execute())
	})
	c.SetSites(cluster.sites)
	require.NoError(t, session.Flush(newContext(t)))
	cluster.SetInterceptor(nil)
	require.Equal(t, []int{256, 256, 88}, editCounts)
}

func TestFailedConditionFreesItsClientSeq(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	session := openSession(t, c, "notes", client.SessionOptions{})
	appendEdit(t, session, "first")

	held, results := holdAppends(cluster), make(chan error, 1)
	go func() {
		_, err := session.AppendIf(t.Context(), 0, []byte("stale"))
		results <- err
	}()
	answer := receiveValue(t, held)
	submitEdit(t, session, "second")
	cluster.SetInterceptor(nil)
	cluster.Run(answer)

	var failure *client.Error
	require.ErrorAs(t, receiveValue(t, results), &failure)
	require.Equal(t, protocol.CodeExpectedSeqMismatch, failure.Code)
	require.EqualValues(t, 1, failure.Seq)
	ack, err := session.AppendIf(newContext(t), 2, []byte("third"))
	require.NoError(t, err)
	require.EqualValues(t, 3, ack.ClientSeq)
	require.Equal(t, []string{"first", "second", "third"}, cluster.readEdits("notes"))
}

func TestOversizedEditIsRefusedAndSessionContinues(t *testing.T) {
	t.Parallel()
	_, c := startClient(t)
	session := openSession(t, c, "notes", client.SessionOptions{})
	_, err := session.Submit(make([]byte, protocol.MaxEditBytes+1))
	require.Equal(t, protocol.CodeEditTooLarge, client.GetErrorCode(err))
	require.EqualValues(t, 1, appendEdit(t, session, strings.Repeat("x", protocol.MaxEditBytes)).Seq)
}

func TestRefusedEditEndsSessionAndStaysRecoverable(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	onError, failures := sendTo[error](1)
	session := openSession(t, c, "notes", client.SessionOptions{OnError: onError})
	appendEdit(t, session, "saved")
	cluster.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "injected"))
	})
	submitEdit(t, session, "unsaved")
	require.Equal(t, protocol.CodeDocumentTooLarge, client.GetErrorCode(receiveValue(t, failures)))
	require.Equal(t, protocol.CodeDocumentTooLarge, client.GetErrorCode(session.Flush(newContext(t))))

	cluster.SetInterceptor(nil)
	nextClientSeq, edits := session.PendingEdits()
	resumed := openSession(t, c, "notes", client.SessionOptions{ClientID: session.ClientID(), NextClientSeq: nextClientSeq})
	require.Len(t, edits, 1)
	appendEdit(t, resumed, string(edits[0]))
	require.Equal(t, []string{"saved", "unsaved"}, cluster.readEdits("notes"))
}

func TestClientBehindSnapshotKeepsPendingEdits(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	onPage, pages := sendTo[*client.Page](10)
	session := openSession(t, c, "a/b", client.SessionOptions{OnPage: onPage})
	appendEdit(t, session, "one")
	receiveValue(t, pages)
	c.SetSites(nil)
	submitEdit(t, session, "offline")

	other, _ := cluster.newClient(client.Config{})
	appendEdit(t, openSession(t, other, "a/b", client.SessionOptions{}), "two")
	require.Equal(t, protocol.CodeSnapshotBeyondEnd, client.GetErrorCode(other.WriteSnapshot(newContext(t), "a/b", 3, nil)))
	require.NoError(t, other.WriteSnapshot(newContext(t), "a/b", 2, []byte("one two")))

	c.SetSites(cluster.sites)
	require.Equal(t, "one two", string(receiveValue(t, pages).Snapshot.GetData()))
	require.Equal(t, "offline", string(receiveValue(t, pages).Edits[0].Data))
}

func TestSessionAheadOfItsDocumentEnds(t *testing.T) {
	t.Parallel()
	_, c := startClient(t)
	session := openSession(t, c, "notes", client.SessionOptions{After: 1})
	receiveValue(t, session.Done())
	require.ErrorIs(t, session.Err(), client.ErrHistoryLost)
}

func TestSessionsEndAfterRestoreEvenIfDocumentHasGrownAgain(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	other, _ := cluster.newClient(client.Config{})
	offline, live := openSession(t, c, "notes", client.SessionOptions{}), openSession(t, other, "notes", client.SessionOptions{})
	historyID := appendEdit(t, offline, "kept").HistoryID
	appendEdit(t, live, "lost")
	c.SetSites(nil)
	submitEdit(t, offline, "unsaved")
	cluster.ReplaceHistory("notes", 1)
	appendEdit(t, openSession(t, other, "notes", client.SessionOptions{}), "new")

	c.SetSites(cluster.sites)
	for _, session := range []*client.Session{offline, live} {
		receiveValue(t, session.Done())
		require.ErrorIs(t, session.Err(), client.ErrHistoryLost)
	}
	require.Len(t, offline.Checkpoint().Edits, 1)
	require.ErrorIs(t, c.WriteSnapshotIf(newContext(t), "notes", historyID, 2, []byte("kept lost")), client.ErrHistoryLost)
	require.Equal(t, []string{"kept", "new"}, cluster.readEdits("notes"))
}

func TestClientLeavesNodeWhoseClockExpiresItsTokens(t *testing.T) {
	t.Parallel()
	issuer, service := authtest.NewIssuer(t), servicetest.New(t)
	var sites []client.Site
	for index, offset := range []time.Duration{time.Hour, time.Hour, 0} {
		verifier, err := auth.NewVerifier(auth.Config{
			KeyFiles: []string{issuer.PublicKeyFile}, ReadClock: func() time.Time { return time.Now().Add(offset) },
		})
		require.NoError(t, err)
		name := strconv.Itoa(index)
		node := gatewaytest.Start(t, gateway.Config{Service: service, Verifier: verifier, Site: name, Node: name})
		sites = append(sites, client.Site{Name: name, URLs: []string{node.URL}})
	}
	connectClient := func(sites []client.Site) *client.Client {
		c, err := client.New(client.Config{Sites: sites, Token: func(context.Context, string) (string, error) {
			return issuer.IssueToken("notes", 15*time.Minute, auth.Write), nil
		}})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		return c
	}
	appendEdit(t, openSession(t, connectClient(sites[1:]), "notes", client.SessionOptions{}), "x")
	_, err := connectClient(sites[1:]).Locate(newContext(t), "notes")
	require.NoError(t, err)
	_, err = connectClient(sites[:2]).Locate(newContext(t), "notes")
	require.Equal(t, protocol.CodeTokenExpired, client.GetErrorCode(err))
	require.NotErrorIs(t, err, context.DeadlineExceeded, "two nodes outvote the client's clock")
}

func TestSkipHistoryAppliesOnlyToFirstOpen(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	writer := openSession(t, c, "notes", client.SessionOptions{})
	appendEdit(t, writer, "history")
	viewer, _ := cluster.newClient(client.Config{})
	onPage, pages := sendTo[*client.Page](10)
	onSynced, syncs := sendTo[uint64](10)
	openSession(t, viewer, "notes", client.SessionOptions{ReadOnly: true, SkipHistory: true, OnPage: onPage, OnSynced: onSynced})
	require.EqualValues(t, 1, receiveValue(t, syncs))

	viewer.SetSites(nil)
	appendEdit(t, writer, "missed")
	viewer.SetSites(cluster.sites)
	require.EqualValues(t, 2, receiveValue(t, syncs))
	require.Equal(t, "missed", string(receiveValue(t, pages).Edits[0].Data))
}

func TestPresenceIsRestoredAfterReconnect(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	onOwnPresence, ownChanges := sendTo[[]*client.Presence](10)
	session := openSession(t, c, "notes", client.SessionOptions{ClientID: "first", OnPresence: onOwnPresence})
	other, _ := cluster.newClient(client.Config{})
	onPresence, changes := sendTo[[]*client.Presence](10)
	second := openSession(t, other, "notes", client.SessionOptions{ClientID: "second", OnPresence: onPresence})
	require.NoError(t, errors.Join(session.SetPresence([]byte("cursor")), second.SetPresence([]byte("selection"))))
	require.Equal(t, "cursor", string(receiveValue(t, changes)[0].Data))
	require.Equal(t, "selection", string(receiveValue(t, ownChanges)[0].Data))

	c.SetSites(nil)
	require.True(t, receiveValue(t, changes)[0].Removed)
	require.NoError(t, second.SetPresence(nil))
	c.SetSites(cluster.sites)
	require.Equal(t, "cursor", string(receiveValue(t, changes)[0].Data))
	require.True(t, receiveValue(t, ownChanges)[0].Removed, "a state that was removed while the client was offline")
}

func TestBroadcastReachesTheOtherSessions(t *testing.T) {
	t.Parallel()
	gate := &version.Gate{}
	gate.Finalize()
	cluster := startCluster(t, gateway.Config{ClusterVersion: gate}, "paris")
	c, _ := cluster.newClient(client.Config{})
	onOpen, opens := sendTo[client.Opened](10)
	onBroadcast, messages := sendTo[*client.Broadcast](10)
	sender := openSession(t, c, "notes", client.SessionOptions{ClientID: "sender", OnOpen: onOpen, OnBroadcast: onBroadcast})
	openSession(t, c, "notes", client.SessionOptions{OnOpen: onOpen, OnBroadcast: onBroadcast})
	receiveValue(t, opens)
	receiveValue(t, opens)
	require.NoError(t, errors.Join(sender.Broadcast([]byte{0xff}), sender.BroadcastText("é")))
	first, second := receiveValue(t, messages), receiveValue(t, messages)
	require.Equal(t, []any{"sender", "\xff", false, "é", true}, []any{first.ClientId, string(first.Data), first.IsText, string(second.Data), second.IsText})

	require.Equal(t, protocol.CodeMessageTooLarge, client.GetErrorCode(sender.Broadcast(make([]byte, protocol.MaxBroadcastBytes+1))))
	c.SetSites(nil)
	require.ErrorIs(t, sender.Broadcast(nil), client.ErrNotConnected)
}

func TestTokenIsRefreshedBeforeItExpires(t *testing.T) {
	t.Parallel()
	issuer := authtest.NewIssuer(t)
	cluster := startCluster(t, gateway.Config{Verifier: issuer.Verifier}, "paris")
	requests := make(chan struct{}, 100)
	c, _ := cluster.newClient(client.Config{Token: func(_ context.Context, documentID string) (string, error) {
		requests <- struct{}{}
		return issuer.IssueToken(documentID, 4*time.Second, auth.Write), nil
	}})
	onOpen, opens := sendTo[client.Opened](10)
	session := openSession(t, c, "notes", client.SessionOptions{OnOpen: onOpen})
	for range 4 { // The fourth request comes after the first token has expired.
		receiveValue(t, requests)
	}
	appendEdit(t, session, "x")
	require.Len(t, opens, 1)
}

func TestExpiredTokenIsReplacedWithNoEditLost(t *testing.T) {
	t.Parallel()
	issuer := authtest.NewIssuer(t)
	cluster := startCluster(t, gateway.Config{Verifier: issuer.Verifier}, "paris")
	var requestCount atomic.Int32
	c, _ := cluster.newClient(client.Config{Token: func(_ context.Context, documentID string) (string, error) {
		switch requestCount.Add(1) {
		case 1:
			return issuer.IssueToken(documentID, -time.Second, auth.Write), nil
		case 2:
			return "", errors.New("the token service is unreachable")
		}
		return issuer.IssueToken(documentID, time.Hour, auth.Write), nil
	}})
	c.SetSites(nil)
	session := openSession(t, c, "notes", client.SessionOptions{})
	paste := strings.Repeat("x", 1<<20)
	submitEdit(t, session, paste)
	c.SetSites(cluster.sites)
	appendEdit(t, session, "online")
	require.Equal(t, []string{paste, "online"}, cluster.readEdits("notes"))
}

func TestRefusedTokenIsTerminal(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	cluster := startCluster(t, gateway.Config{Verifier: issuer.Verifier}, "paris")
	for code, token := range map[string]string{
		protocol.CodeTokenExpired:     issuer.IssueToken("notes", -time.Hour, auth.Write),
		protocol.CodeTokenInvalid:     "malformed",
		protocol.CodePermissionDenied: issuer.IssueToken("notes", time.Hour, auth.Read),
	} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			c, _ := cluster.newClient(client.Config{Token: func(context.Context, string) (string, error) { return token, nil }})
			_, err := openSession(t, c, "notes", client.SessionOptions{}).Append(newContext(t), nil)
			require.Equal(t, code, client.GetErrorCode(err))
			_, err = c.Create(newContext(t), "notes")
			require.Equal(t, code, client.GetErrorCode(err))
			require.Nil(t, cluster.ReadAll("notes"))
		})
	}
}

func TestDocumentOperations(t *testing.T) {
	t.Parallel()
	_, c := startClient(t)
	ctx := newContext(t)
	_, err := c.ReadAll(ctx, "notes", 0)
	require.Equal(t, protocol.CodeNotFound, client.GetErrorCode(err))
	created, err := c.Create(ctx, "notes")
	require.NoError(t, err)
	require.True(t, created)

	session := openSession(t, c, "notes", client.SessionOptions{})
	for range 5 {
		appendEdit(t, session, strings.Repeat("x", 600<<10))
	}
	all, err := c.ReadAll(ctx, "notes", 1)
	require.NoError(t, err)
	require.EqualValues(t, 5, all.Seq)
	require.Len(t, all.Edits, 4)

	location, err := c.Move(ctx, "notes", "tokyo")
	require.NoError(t, err)
	require.Equal(t, "tokyo", location.Owner)
	require.Equal(t, "tokyo", appendEdit(t, session, "").Owner)

	require.NoError(t, errors.Join(c.Delete(ctx, "notes"), c.Delete(ctx, "notes")))
	receiveValue(t, session.Done())
	require.Equal(t, protocol.CodeDeleted, client.GetErrorCode(session.Err()))
}

func TestThousandsOfSessionsCatchUpOnOneConnection(t *testing.T) {
	t.Parallel()
	const sessionCount = 3000
	cluster, c := startClient(t)
	appendEdit(t, openSession(t, c, "notes", client.SessionOptions{}), strings.Repeat("x", 50<<10))
	onSynced, syncs := sendTo[uint64](sessionCount)
	for range sessionCount {
		openSession(t, c, "notes", client.SessionOptions{OnSynced: onSynced})
	}
	for range sessionCount {
		require.EqualValues(t, 1, receiveValue(t, syncs))
	}
	c.Close()
	require.Eventually(t, func() bool { return cluster.CountSessions() == 0 }, testTimeout, time.Millisecond)
}

// BenchmarkAppend measures the library and the gateway together, over an in-memory service. Each
// session keeps one edit in flight.
func BenchmarkAppend(b *testing.B) {
	for _, sessionCount := range []int{1, 1000} {
		b.Run("sessions="+strconv.Itoa(sessionCount), func(b *testing.B) {
			_, c := startClient(b)
			data, idle := make([]byte, 100), make(chan *client.Session, sessionCount)
			for index := range sessionCount {
				var session *client.Session
				session = openSession(b, c, strconv.Itoa(index), client.SessionOptions{OnAck: func(client.Ack) { idle <- session }})
				idle <- session
			}
			b.ReportAllocs()
			for b.Loop() {
				if _, err := (<-idle).Submit(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
