package cluster_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
)

const keystrokeInterval = 25 * time.Millisecond

// typists write to documents of their own at every node, through the Go library, and record the slowest ack.
type typists struct {
	t *testing.T
	// reader is the first node's client.
	reader  *client.Client
	stop    context.CancelFunc
	workers sync.WaitGroup

	mutex      sync.Mutex
	editCounts map[string]int
	longestAck time.Duration
}

func dialCluster(t *testing.T, cluster *launcher.Cluster, node *launcher.Node) *client.Client {
	dialed, err := client.New(client.Config{
		URLs: []string{node.ClientURL}, TLSConfig: cluster.TLSConfig(),
		Token: func(context.Context, string) (string, error) { return cluster.Token(), nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close() })
	return dialed
}

func startTypists(t *testing.T, cluster *launcher.Cluster, documentsPerNode int) *typists {
	var clients []*client.Client
	for _, node := range cluster.Nodes() {
		clients = append(clients, dialCluster(t, cluster, node))
	}
	return startTypistsWith(t, clients, documentsPerNode)
}

func startTypistsWith(t *testing.T, clients []*client.Client, documentsPerClient int) *typists {
	ctx, stop := context.WithCancel(t.Context())
	load := &typists{t: t, reader: clients[0], stop: stop, editCounts: map[string]int{}}
	t.Cleanup(load.workers.Wait)
	for clientIndex, dialed := range clients {
		for index := range documentsPerClient {
			id := fmt.Sprintf("typed-%d-%d", clientIndex, index)
			session, err := dialed.Open(id, client.SessionOptions{})
			require.NoError(t, err)
			_, err = session.Append(t.Context(), []byte("0"))
			require.NoError(t, err)
			load.workers.Go(func() { load.typeEdits(ctx, id, session) })
		}
	}
	return load
}

func (l *typists) typeEdits(ctx context.Context, id string, session *client.Session) {
	for index := 1; ctx.Err() == nil; index++ {
		time.Sleep(keystrokeInterval)
		sentAt := time.Now()
		ack, err := session.Append(l.t.Context(), fmt.Append(nil, index))
		if l.t.Context().Err() != nil || !assert.NoError(l.t, err, id) || !assert.EqualValues(l.t, index+1, ack.Seq, id) {
			return
		}
		l.mutex.Lock()
		l.editCounts[id], l.longestAck = index+1, max(l.longestAck, time.Since(sentAt))
		l.mutex.Unlock()
	}
}

// logLongestAck reports the slowest ack since the last call. Its bound is a matter for a benchmark on an idle machine.
func (l *typists) logLongestAck(step string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.t.Logf("%s: the longest ack took %d ms", step, l.longestAck.Milliseconds())
	l.longestAck = 0
}

// waitForProgress returns when every document has had two more acks, of which one was sent after the call.
func (l *typists) waitForProgress() {
	l.mutex.Lock()
	before := maps.Clone(l.editCounts)
	l.mutex.Unlock()
	waitUntil(l.t, func(t *assert.CollectT) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for id, count := range l.editCounts {
			assert.Greater(t, count, before[id]+1, id)
		}
	})
}

// stopAndVerify requires that each document has exactly its acknowledged edits, in order.
func (l *typists) stopAndVerify() {
	l.stop()
	l.workers.Wait()
	require.NotEmpty(l.t, l.editCounts)
	for id, count := range l.editCounts {
		page, err := l.reader.ReadAll(l.t.Context(), id, 0)
		require.NoError(l.t, err)
		require.Len(l.t, page.Edits, count, id)
		for index, edit := range page.Edits {
			require.Equal(l.t, fmt.Sprint(index), string(edit.Data), id)
		}
	}
}
