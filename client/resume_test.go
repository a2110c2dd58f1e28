package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

func closeWithCheckpoint(t *testing.T, session *client.Session) (checkpoint client.Checkpoint) {
	session.Close()
	encoded, err := json.Marshal(session.Checkpoint())
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &checkpoint))
	return checkpoint
}

func resumeWithEdits(t *testing.T, c *client.Client, checkpoint client.Checkpoint, edits ...string) *client.Session {
	session, err := c.Resume(checkpoint, client.SessionOptions{})
	require.NoError(t, err)
	for _, edit := range edits {
		if _, err := session.Submit([]byte(edit)); err != nil {
			break // The caller checks why the session has ended.
		}
	}
	return session
}

// createOfflineCheckpoint returns a checkpoint with the unsent edit "offline".
func createOfflineCheckpoint(t *testing.T, cluster *testCluster, c *client.Client) client.Checkpoint {
	c.SetSites(nil)
	defer c.SetSites(cluster.sites)
	session := openSession(t, c, "notes", client.SessionOptions{})
	submitEdit(t, session, "offline")
	return closeWithCheckpoint(t, session)
}

func TestCheckpointThatIsResumedAgainSavesEveryNewEdit(t *testing.T) {
	for _, editCount := range []int{3, protocol.MaxUnacknowledgedEdits + 50} {
		for _, secondEdit := range []string{"first", "second"} {
			t.Run(fmt.Sprint(editCount, " ", secondEdit), func(t *testing.T) {
				t.Parallel()
				cluster, c := startClient(t)
				checkpoint, expected := createOfflineCheckpoint(t, cluster, c), []string{"offline"}
				for _, edits := range [][]string{slices.Repeat([]string{"first"}, editCount), slices.Repeat([]string{secondEdit}, editCount+9)} {
					session := resumeWithEdits(t, c, checkpoint, edits...)
					require.NoError(t, session.Flush(newContext(t)))
					require.NotEqual(t, checkpoint.ClientID, session.ClientID())
					session.Close()
					expected = append(expected, edits...)
				}
				require.Equal(t, expected, cluster.readEdits("notes"))
			})
		}
	}
}

func TestLaterCheckpointTakesNoAckOfACrashedSession(t *testing.T) {
	for _, editCount := range []int{0, 3, protocol.MaxUnacknowledgedEdits + 50} {
		t.Run(fmt.Sprint(editCount), func(t *testing.T) {
			t.Parallel()
			cluster, c := startClient(t)
			checkpoint := createOfflineCheckpoint(t, cluster, c)
			crashed := resumeWithEdits(t, c, checkpoint, slices.Repeat([]string{"+1"}, editCount)...)
			require.NoError(t, crashed.Flush(newContext(t)))
			crashed.Close()
			c.SetSites(nil)
			checkpoint = closeWithCheckpoint(t, resumeWithEdits(t, c, checkpoint, "+1", "+1"))
			c.SetSites(cluster.sites)

			// The second run is that after a crash.
			for range 2 {
				session := resumeWithEdits(t, c, checkpoint, "+1")
				require.NoError(t, session.Flush(newContext(t)))
				session.Close()
			}
			require.Equal(t, append([]string{"offline"}, slices.Repeat([]string{"+1"}, editCount+4)...), cluster.readEdits("notes"))
		})
	}
}

func TestConditionThatFailedInACrashedSessionIsAConflict(t *testing.T) {
	for _, nextEdit := range []string{"conditional", "other"} {
		t.Run(nextEdit, func(t *testing.T) {
			t.Parallel()
			cluster, c := startClient(t)
			checkpoint := createOfflineCheckpoint(t, cluster, c)
			checkpoint.Edits = append(checkpoint.Edits,
				client.PendingEdit{Data: []byte("conditional"), ExpectedSeq: new(uint64(0))}, client.PendingEdit{Data: []byte(nextEdit)})
			for range 2 {
				conflicts := make(chan string, 1)
				session, err := c.Resume(checkpoint, client.SessionOptions{OnConflict: func(edit client.PendingEdit, _ error) { conflicts <- string(edit.Data) }})
				require.NoError(t, err)
				require.NoError(t, session.Flush(newContext(t)))
				require.Equal(t, "conditional", receiveValue(t, conflicts))
				session.Close()
			}
			require.Equal(t, []string{"offline", nextEdit}, cluster.readEdits("notes"))
		})
	}
}

func TestLateEditsOfACrashedSessionDoNotMeetThoseOfTheNext(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	checkpoint := createOfflineCheckpoint(t, cluster, c)
	crashed := resumeWithEdits(t, c, checkpoint, "old0")
	require.NoError(t, crashed.Flush(newContext(t)))
	late := closeWithCheckpoint(t, crashed)
	next := resumeWithEdits(t, c, checkpoint, "new1")
	require.NoError(t, next.Flush(newContext(t)))

	delayed := openSession(t, c, "notes", client.SessionOptions{ClientID: late.ClientID, NextClientSeq: late.NextClientSeq})
	appendEdit(t, delayed, "old1")
	appendEdit(t, next, "new2")
	require.Equal(t, []string{"offline", "old0", "new1", "old1", "new2"}, cluster.readEdits("notes"))
}

func TestCheckpointOfAReusedClientIDTakesNoAckOfOtherEdits(t *testing.T) {
	t.Parallel()
	_, c := startClient(t)
	first := openSession(t, c, "notes", client.SessionOptions{ClientID: "worker"})
	for range protocol.MaxUnacknowledgedEdits + 1 {
		submitEdit(t, first, "old")
	}
	require.NoError(t, first.Flush(newContext(t)))
	first.Close()
	second := openSession(t, c, "notes", client.SessionOptions{ClientID: "worker"})
	_, err := second.Append(newContext(t), []byte("new"))
	require.Equal(t, protocol.CodeAlreadyApplied, client.GetErrorCode(err))
	require.ErrorIs(t, resumeWithEdits(t, c, closeWithCheckpoint(t, second)).Flush(newContext(t)), client.ErrOutcomeUnknown)
}

func TestResumedSessionContinuesTheNumbersOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	checkpoint := createOfflineCheckpoint(t, cluster, c)
	for run := range uint64(3) {
		c.SetSites(nil)
		offline := resumeWithEdits(t, c, checkpoint)
		clientSeq, err := offline.Submit([]byte("new"))
		require.NoError(t, err)
		require.Equal(t, 2+run, clientSeq)
		c.SetSites(cluster.sites)

		acks := make(chan uint64, 2)
		online, err := c.Resume(closeWithCheckpoint(t, offline), client.SessionOptions{OnAck: func(ack client.Ack) { acks <- ack.ClientSeq }})
		require.NoError(t, err)
		if run == 0 {
			require.EqualValues(t, 1, receiveValue(t, acks))
		}
		require.Equal(t, clientSeq, receiveValue(t, acks))
		checkpoint = closeWithCheckpoint(t, online)
	}
}

func TestCheckpointResumesAfterACrashedSessionHasSentMoreThanAWindow(t *testing.T) {
	for name, expectedSeq := range map[string]*uint64{"plain": nil, "condition holds": new(uint64(1)), "condition fails": new(uint64(0))} {
		for _, ownsClientID := range []bool{false, true} {
			for _, editCount := range []int{2, 2 * protocol.MaxUnacknowledgedEdits} {
				t.Run(fmt.Sprint(name, " ", ownsClientID, " ", editCount), func(t *testing.T) {
					t.Parallel()
					cluster, c := startClient(t)
					appendEdit(t, openSession(t, c, "notes", client.SessionOptions{}), "other")
					checkpoint := client.Checkpoint{DocumentID: "notes", ClientID: "device", NextClientSeq: 1, OwnsClientID: ownsClientID}
					var expected []string
					for index := range editCount {
						expected = append(expected, fmt.Sprint(index))
						checkpoint.Edits = append(checkpoint.Edits, client.PendingEdit{Data: []byte(expected[index])})
					}
					if checkpoint.Edits[0].ExpectedSeq = expectedSeq; name == "condition fails" {
						expected = expected[1:]
					}
					// The first session is the one that crashes.
					for range 2 {
						session := resumeWithEdits(t, c, checkpoint, "new")
						require.NoError(t, session.Flush(newContext(t)))
						session.Close()
					}
					require.Equal(t, append(expected, "new", "new"), cluster.readEdits("notes")[1:])
				})
			}
		}
	}
}

func TestEditThatASnapshotHasReplacedIsNotConfirmedWithoutProof(t *testing.T) {
	t.Parallel()
	_, c := startClient(t)
	checkpoint := client.Checkpoint{DocumentID: "notes", ClientID: "device", NextClientSeq: 1}
	checkpoint.Edits = slices.Repeat([]client.PendingEdit{{Data: []byte("x")}}, protocol.MaxUnacknowledgedEdits+1)
	require.NoError(t, resumeWithEdits(t, c, checkpoint).Flush(newContext(t)))
	require.NoError(t, c.WriteSnapshot(newContext(t), "notes", 1, []byte("x")))
	err := resumeWithEdits(t, c, checkpoint).Flush(newContext(t))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, protocol.CodeAlreadyApplied, client.GetErrorCode(err))
}

func TestReleasedCheckpointResumes(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	encoded, err := os.ReadFile("testdata/checkpoint-6312968.json")
	require.NoError(t, err)
	var checkpoint client.Checkpoint
	require.NoError(t, json.Unmarshal(encoded, &checkpoint))
	for range 2 {
		session := resumeWithEdits(t, c, checkpoint, "d")
		require.NoError(t, session.Flush(newContext(t)))
		session.Close()
	}
	require.Equal(t, []string{"a", "b", "c", "d", "d"}, cluster.readEdits("notes"))
}

func TestLogSearchRetriesAfterATokenError(t *testing.T) {
	t.Parallel()
	cluster, first := startClient(t)
	checkpoint := client.Checkpoint{DocumentID: "notes", ClientID: "device", NextClientSeq: 1}
	checkpoint.Edits = slices.Repeat([]client.PendingEdit{{Data: []byte("x")}}, protocol.MaxUnacknowledgedEdits+1)
	require.NoError(t, resumeWithEdits(t, first, checkpoint).Flush(newContext(t)))
	first.Close()

	var callCount atomic.Int32
	second, err := client.New(client.Config{Sites: cluster.sites, Token: func(context.Context, string) (string, error) {
		// The first call is for the Open, and the second for the log search.
		if callCount.Add(1) == 2 {
			return "", errors.New("the token backend is unavailable")
		}
		return "token", nil
	}})
	require.NoError(t, err)
	defer second.Close()
	require.NoError(t, resumeWithEdits(t, second, checkpoint).Flush(newContext(t)))
	require.GreaterOrEqual(t, callCount.Load(), int32(3))
	require.Len(t, cluster.readEdits("notes"), len(checkpoint.Edits))
}

func TestCheckpointOfTheFirstReleaseWithResidencyResumes(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	encoded, err := os.ReadFile("testdata/checkpoint-06756a73.json")
	require.NoError(t, err)
	var checkpoint client.Checkpoint
	require.NoError(t, json.Unmarshal(encoded, &checkpoint))
	require.NoError(t, resumeWithEdits(t, c, checkpoint, "d").Flush(newContext(t)))
	require.Equal(t, []string{"a", "b", "c", "d"}, cluster.readEdits("notes"))
}
