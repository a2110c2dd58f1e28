package cluster_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// appendUntil writes numbered edits until isDone, reads them back, and returns the longest ack wait.
func appendUntil(
	ctx context.Context, connection *client.Client, documentID string, isDone *atomic.Bool,
) (longest time.Duration, err error) {
	session, err := connection.Open(documentID, client.SessionOptions{})
	editCount := 0
	for ; err == nil && !isDone.Load(); editCount++ {
		startedAt := time.Now()
		_, err = session.Append(ctx, []byte(strconv.Itoa(editCount)))
		longest = max(longest, time.Since(startedAt))
	}
	if err != nil {
		return 0, err
	}
	page, err := connection.ReadAll(ctx, documentID, 0)
	if err != nil {
		return 0, err
	}
	if len(page.Edits) != editCount ||
		slices.ContainsFunc(page.Edits, func(edit *client.Edit) bool { return string(edit.Data) != fmt.Sprint(edit.Seq-1) }) {
		return 0, fmt.Errorf("%s: read %d edits that differ from the %d acknowledged ones", documentID, len(page.Edits), editCount)
	}
	return longest, nil
}

func TestRollingRestartUnderLoadCausesNoClientError(t *testing.T) {
	cluster := launchertest.Start(t, launcher.Config{NodeCounts: []int{2, 1, 1, 1}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	var isDone atomic.Bool
	var writers errgroup.Group
	longestWaits := make([]time.Duration, 2*len(cluster.Nodes()))
	for index := range longestWaits {
		connection, err := client.New(client.Config{URLs: []string{cluster.Nodes()[index/2].ClientURL}})
		require.NoError(t, err)
		defer connection.Close()
		documentID := "document-" + strconv.Itoa(index)
		_, err = connection.Create(ctx, documentID)
		require.NoError(t, err)
		writers.Go(func() (err error) {
			longestWaits[index], err = appendUntil(ctx, connection, documentID, &isDone)
			return err
		})
	}

	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Terminate(ctx))
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(log), "stop_timeout passed")
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitReady(ctx))
	}
	isDone.Store(true)
	require.NoError(t, writers.Wait())
	t.Logf("longest ack wait: %v", slices.Max(longestWaits))
}
