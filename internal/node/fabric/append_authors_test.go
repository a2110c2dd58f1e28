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

func (c *cluster) openSubjectSession(subject string) *recorder {
	return c.openSession(0, service.OpenOptions{ClientID: "writer", Subject: subject, Editor: true})
}

func TestAppendThatRefusesAliasIsNotAppliedUnderAnotherSubject(t *testing.T) {
	c := newCluster(t)
	newRefusingAppend := func() *wire.Append {
		edits := newAppend(1, "a")
		edits.RefusesAlias = true
		return edits
	}
	for range 2 {
		require.EqualValues(t, 1, c.appendInSession(c.openSubjectSession("alice"), newRefusingAppend()).Acks[0].FirstSeq)
		failure := c.appendInSession(c.openSubjectSession("bob"), newRefusingAppend()).Error
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, failure.GetCode())
	}
	require.EqualValues(t, 1, c.readSeq())
}

func listAckedSeqs(t *testing.T, response *wire.Response) (seqs []uint64) {
	t.Helper()
	require.Nil(t, response.Error)
	for _, ack := range response.Acks {
		for offset := range uint64(ack.Count) {
			seqs = append(seqs, ack.FirstSeq+offset)
		}
	}
	return seqs
}

func TestEditWithoutSubjectIsAppliedOnceAfterASubjectClaimsItsClientID(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	require.Nil(t, c.appendAsSubject("alice", "writer", 3).Error)
	for _, siteIndex := range []int{5, 0} {
		c.moveDocument(siteIndex)
		session := c.openSubjectSession("")
		require.Equal(t, []uint64{1}, listAckedSeqs(t, c.appendInSession(session, newAppend(1, "a"))))
		require.Equal(t, []uint64{2, 4}, listAckedSeqs(t, c.appendInSession(session, newAppend(2, "b", "c"))))
		require.Equal(t, []uint64{1, 2, 4, 5}, listAckedSeqs(t, c.appendInSession(session, newAppend(1, "a", "b", "c", "d"))))
	}
	require.Equal(t, []string{"a", "b", "", "c", "d"}, c.readEdits(0, 0))
}

func TestSubjectThatOnlyChoseAClaimedClientIDStartsAtOne(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	require.Nil(t, c.appendAsSubject("alice", "writer", 3).Error)
	reuse := c.appendInSession(c.openSubjectSession(""), newAppend(1, "x"))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, reuse.Error.GetCode())

	session := c.openSubjectSession("bob")
	for _, overtakingSeq := range []uint64{2, 3} {
		failure := c.appendInSession(session, newAppend(overtakingSeq, "y")).Error
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, failure.GetCode())
	}
	for range 2 {
		require.Equal(t, []uint64{4, 5, 6}, listAckedSeqs(t, c.appendInSession(session, newAppend(1, "x", "b", "z"))))
	}
}

func TestBackupKeepsWhichEditsHadNoSubject(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	require.Nil(t, c.appendAsSubject("alice", "writer", 2).Error)
	c.copyThroughBackup()
	require.Equal(t, []uint64{1}, listAckedSeqs(t, c.Submit(c.Nodes()[0], "copy/"+documentID, newAppendRequest(newAppend(1, "a")))))
}

// startClaimedCluster returns a cluster in which alice has claimed a client ID after sharedCount edits without a subject.
func startClaimedCluster(t *testing.T, sharedCount uint64) *cluster {
	c := startCluster(t)
	for clientSeq := range sharedCount {
		c.appendEdits(0, clientSeq+1, "+1")
	}
	require.Nil(t, c.appendAsSubject("alice", "writer", sharedCount+1).Error)
	return c
}

func newOldestAppend(firstClientSeq uint64, data ...string) *wire.Append {
	edits := newAppend(firstClientSeq, data...)
	edits.IsFirstUnacknowledged = true
	return edits
}

func TestEditsOfASubjectAreNotTakenForEditsWithoutOne(t *testing.T) {
	t.Parallel()
	for _, sharedCount := range []uint64{1, 2, 300} {
		// A library omits known_seq if the application has chosen the client ID.
		for _, knownSeq := range []*uint64{nil, new(uint64(0))} {
			c := startClaimedCluster(t, sharedCount)
			overtaking := newAppend(2, "+1")
			overtaking.KnownSeq = knownSeq
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, c.appendInSession(c.openSubjectSession("bob"), overtaking).Error.GetCode())
			for range 2 {
				edits := newOldestAppend(1, "+1", "+1", "bob")
				edits.KnownSeq = knownSeq
				expected := []uint64{sharedCount + 2, sharedCount + 3, sharedCount + 4}
				require.Equal(t, expected, listAckedSeqs(t, c.appendInSession(c.openSubjectSession("bob"), edits)))
			}
			require.Equal(t, sharedCount+4, c.readSeq())
		}
	}
}

// The first release stored no subject, and its libraries send neither known_seq nor is_first_unacknowledged.
func TestFirstEditThatMayRepeatOneOfTheFirstReleaseHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, sharedCount := range []uint64{1, 300} {
		c := startClaimedCluster(t, sharedCount)
		response := c.appendInSession(c.openSubjectSession("bob"), newAppend(1, "+1"))
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED, response.Error.GetCode())
		require.Empty(t, response.Acks)
		require.Equal(t, sharedCount+1, c.readSeq())
	}
}

func TestSubjectWithAnAckContinuesTheSharedEdits(t *testing.T) {
	t.Parallel()
	c := startClaimedCluster(t, 2)
	for _, siteIndex := range []int{5, 0} {
		c.moveDocument(siteIndex)
		session := c.openSubjectSession("bob")
		require.Equal(t, []uint64{2, 4}, listAckedSeqs(t, c.appendInSession(session, newOldestAppend(2, "+1", "c"))))
		require.Equal(t, []uint64{4, 5}, listAckedSeqs(t, c.appendInSession(session, newAppend(3, "c", "d"))))
	}
	require.Equal(t, []string{"+1", "+1", "", "c", "d"}, c.readEdits(0, 0))
}

func TestOldEditOfAnAliasDoesNotGetTheAckOfASharedEdit(t *testing.T) {
	t.Parallel()
	c := startClaimedCluster(t, 2)
	session := c.openSubjectSession("bob")
	require.Nil(t, c.appendInSession(session, newOldestAppend(1, "+1", "+1")).Error)
	require.Nil(t, c.appendInSession(session, newOldestAppend(3, make([]string, 200)...)).Error)
	require.Nil(t, c.appendInSession(session, newOldestAppend(203, make([]string, 200)...)).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, c.appendInSession(session, newOldestAppend(2, "+1")).Error.GetCode())
}

// Disk format 3 did not record which edits of a client_id preceded its subject.
func TestEditWithoutSubjectIsNotAppliedAgainAfterAClaimInDiskFormat3(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	require.Nil(t, c.appendAsSubject("alice", "writer", 2).Error)
	backup := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{}}}})
	backup.Clients[0].SharedClientSeq = nil
	c = startCluster(t)
	c.restoreParts(&wire.DocumentPart{Clients: backup.Clients, Edits: backup.Page.Edits})

	for _, siteIndex := range []int{0, 5} {
		c.moveDocument(siteIndex)
		response := c.appendInSession(c.openSubjectSession(""), newOldestAppend(1, "a"))
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED, response.Error.GetCode())
		require.EqualValues(t, 2, c.readSeq())
	}
	require.Equal(t, []uint64{3}, listAckedSeqs(t, c.appendInSession(c.openSubjectSession(""), newOldestAppend(1, "other bytes"))))
	require.Equal(t, []uint64{4}, listAckedSeqs(t, c.appendInSession(c.openSubjectSession("bob"), newOldestAppend(1, "a"))))
	require.EqualValues(t, 5, c.appendAsSubject("alice", "writer", 3).Acks[0].FirstSeq)
}

func TestClientIDThatAlwaysHadASubjectRefusesNoSession(t *testing.T) {
	c := newCluster(t)
	for clientSeq := range uint64(2) {
		require.Nil(t, c.appendAsSubject("mallory", "writer", clientSeq+1).Error)
	}
	c.moveDocument(5)
	require.Equal(t, []uint64{3}, listAckedSeqs(t, c.appendInSession(c.openSubjectSession(""), newOldestAppend(1, ""))))
}
