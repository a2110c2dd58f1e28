package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func (c *cluster) appendAsSubject(subject, clientID string, clientSeq uint64) *wire.Response {
	return c.submitAppend(0, &wire.Append{Subject: subject, ClientId: clientID, FirstClientSeq: clientSeq, Edits: [][]byte{nil}})
}

func (c *cluster) appendInSession(session *recorder, request *wire.Append) (response *wire.Response) {
	session.node.Do(func() { session.Append(request, func(result *wire.Response) { response = result }) })
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return response != nil }))
	return response
}

func TestClientIDBelongsToItsFirstSubjectAlsoAfterMove(t *testing.T) {
	c := newCluster(t)
	require.Nil(t, c.appendAsSubject("", "writer", 1).Error)
	require.Nil(t, c.appendAsSubject("alice", "writer", 2).Error, "a window without a subject is claimed")
	for _, siteIndex := range []int{0, 5} {
		c.moveDocument(siteIndex)
		for _, subject := range []string{"mallory", ""} {
			for clientSeq := range uint64(4) {
				response := c.appendAsSubject(subject, "writer", clientSeq+1)
				if subject == "" && clientSeq == 0 {
					require.EqualValues(t, 1, response.Acks[0].FirstSeq, "this is a retry of an applied edit")
				} else {
					require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, response.Error.GetCode())
				}
			}
		}
	}
	require.EqualValues(t, 3, c.appendAsSubject("alice", "writer", 3).Acks[0].FirstSeq)
	require.Equal(t, "alice", c.submitRead(0, 2).Page.Edits[0].Subject)
}

// authorRecorder keeps the client ID of each edit.
type authorRecorder struct {
	recorder
	authors []string
}

func (r *authorRecorder) HandlePage(page *wire.Page) bool {
	for _, edit := range page.Edits {
		r.authors = append(r.authors, edit.ClientId)
	}
	return true
}

func TestSessionContinuesUnderAliasAfterImpostorTakesItsClientID(t *testing.T) {
	c := newCluster(t)
	victim := &authorRecorder{recorder: recorder{node: c.getSiteNodes(1)[0]}}
	options := service.OpenOptions{DocumentID: documentID, ClientID: "writer", Subject: "alice", Editor: true}
	victim.node.Do(func() { victim.Session = getFabric(victim.node).Service().Open(options, victim) })
	require.Nil(t, c.appendAsSubject("mallory", "writer", 1).Error)
	for range 2 {
		require.EqualValues(t, 2, c.appendInSession(&victim.recorder, newAppend(1, "a")).Acks[0].FirstSeq)
	}
	edit := c.submitRead(0, 1).Page.Edits[0]
	require.Equal(t, "alice", edit.Subject)
	require.NotEqual(t, "writer", edit.ClientId)
	require.Equal(t, []string{service.MakeAlias("writer", "mallory"), "writer"}, victim.authors)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, c.appendAsSubject("mallory", "unused-"+edit.ClientId, 1).Error.GetCode(),
		"no other subject can take an alias first")
}

func TestFirstReleaseNeitherDoublesNorDeletesAnotherSubjectsQueue(t *testing.T) {
	c := newCluster(t)
	const clientID = "0123456789abcdef"
	require.Nil(t, c.appendAsSubject("alice", clientID, 1).Error)
	for index := range 2 {
		session := &recorder{node: c.getSiteNodes(1)[0]}
		options := service.OpenOptions{DocumentID: documentID, ClientID: clientID, Subject: "bob", Editor: true}
		session.node.Do(func() { session.Session = getFabric(session.node).Service().Open(options, session) })
		resent := &wire.Append{ClientId: clientID, FirstClientSeq: uint64(index + 1), Edits: [][]byte{nil}}
		refusal := c.appendInSession(session, resent).Error
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, refusal.GetCode())
		require.Contains(t, refusal.Message, "release 0.1.0")
	}
	require.Len(t, c.readEdits(0, 0), 1)

	// A later library sets is_first_unacknowledged in its first append, and may omit both fields in the next.
	session := c.openSession(1, service.OpenOptions{ClientID: clientID, Subject: "bob", Editor: true})
	require.Nil(t, c.appendInSession(session, &wire.Append{ClientId: clientID, FirstClientSeq: 1, Edits: [][]byte{nil}, IsFirstUnacknowledged: true}).Error)
	require.Nil(t, c.appendInSession(session, &wire.Append{ClientId: clientID, FirstClientSeq: 2, Edits: [][]byte{nil}}).Error)
}

func TestPresenceBelongsToItsSubject(t *testing.T) {
	c := newCluster(t)
	observers := []*recorder{c.openSession(0, service.OpenOptions{Editor: true})}
	victim := c.openSession(1, service.OpenOptions{ClientID: "cursor", Subject: "alice"})
	victim.setPresence("first")
	c.RunFor(2 * nearRTT)
	for _, siteIndex := range []int{1, 5} {
		observers = append(observers, c.openSession(siteIndex, service.OpenOptions{}))
		c.openSession(siteIndex, service.OpenOptions{ClientID: "cursor", Subject: "mallory"}).setPresence("forged")
	}
	for _, state := range []string{"first", "second"} {
		victim.setPresence(state)
		c.RunFor(5 * time.Second)
		for _, observer := range observers {
			require.Equal(t, map[string]string{"cursor": state}, observer.states)
		}
		c.moveDocument(5)
	}
}

func TestBackupKeepsSubjectsOfWindowsAndEdits(t *testing.T) {
	source, target := newCluster(t), startCluster(t)
	require.Nil(t, source.appendAsSubject("alice", "compacted", 1).Error)
	require.Nil(t, source.appendAsSubject("bob", "recent", 1).Error)
	require.Nil(t, source.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1}}}).Error)
	backup := source.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{}}}})
	restore := &wire.Restore{RestoreId: 1, PartCount: 1, Part: &wire.DocumentPart{
		Clients: backup.Clients, Snapshot: backup.Page.Snapshot, Edits: backup.Page.Edits,
	}}
	require.Nil(t, target.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, target.appendAsSubject("bob", "compacted", 2).Error.GetCode())
	require.Equal(t, "bob", target.submitRead(0, 1).Page.Edits[0].Subject)
}
