package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

// endResumedSession returns a closed session that has sent neither the edits of checkpoint nor its edit "new".
func endResumedSession(t *testing.T, cluster *testCluster, c *client.Client, checkpoint client.Checkpoint) *client.Session {
	c.SetSites(nil)
	defer c.SetSites(cluster.sites)
	session := resumeWithEdits(t, c, checkpoint, "new")
	session.Close()
	return session
}

// resubmitPendingEdits saves the edits of ended, unless Open returns an error.
func resubmitPendingEdits(t *testing.T, c *client.Client, ended *client.Session) error {
	firstClientSeq, edits := ended.PendingEdits()
	session, err := c.Open("notes", client.SessionOptions{ClientID: ended.ClientID(), NextClientSeq: firstClientSeq})
	if err != nil {
		return err
	}
	for _, edit := range edits {
		appendEdit(t, session, string(edit))
	}
	return nil
}

func TestPendingEditsOfAResumedSessionAreNeitherLostNorAppliedTwice(t *testing.T) {
	for _, wasSent := range []bool{false, true} {
		t.Run(fmt.Sprint(wasSent), func(t *testing.T) {
			t.Parallel()
			cluster, c := startClient(t)
			checkpoint := createOfflineCheckpoint(t, cluster, c)
			if wasSent {
				crashed := resumeWithEdits(t, c, checkpoint)
				require.NoError(t, crashed.Flush(newContext(t)))
				crashed.Close()
			}
			ended := endResumedSession(t, cluster, c, checkpoint)
			if err := resubmitPendingEdits(t, c, ended); err != nil {
				require.ErrorContains(t, err, "Checkpoint and Resume")
				require.NoError(t, resumeWithEdits(t, c, ended.Checkpoint()).Flush(newContext(t)))
			}
			require.Equal(t, []string{"offline", "new"}, cluster.readEdits("notes"))
			_, edits := ended.PendingEdits()
			require.Equal(t, [][]byte{[]byte("offline"), []byte("new")}, edits)
		})
	}
}

func TestPendingEditsContinueASessionWhoseCheckpointIsSaved(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	session := resumeWithEdits(t, c, createOfflineCheckpoint(t, cluster, c), "saved")
	require.NoError(t, session.Flush(newContext(t)))
	submitEdit(t, session, "new")
	session.Close()
	require.NoError(t, resubmitPendingEdits(t, c, session))
	require.Equal(t, []string{"offline", "saved", "new"}, cluster.readEdits("notes"))
}

func TestPendingEditsContinueASessionWhoseCheckpointIsUnsaved(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t)
	ended := endResumedSession(t, cluster, c, createOfflineCheckpoint(t, cluster, c))
	knownbug.ExpectFailure(t, resubmitPendingEdits(t, c, ended))
}
