package cluster_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

var (
	profileDirectory  = flag.String("profile-directory", "", "directory for the nodes' profiles of each step of BenchmarkStoredLifecycle and BenchmarkStoredRepair")
	lifecycleBasePort = flag.Int("base-port", 0, "first port of the nodes of BenchmarkStoredLifecycle and BenchmarkStoredRepair; 0 selects free ports")
)

const (
	// lifecycleConcurrency is the number of documents in flight, as in the bench's check of P5.
	lifecycleConcurrency = 2048
	// unloadDuration is the time after its last session in which every replica of a document is closed.
	unloadDuration  = 30 * time.Second
	profileDuration = 3 * time.Second
)

// lifecycle takes the documents of a cluster with three nodes through the same step at once.
type lifecycle struct {
	b     *testing.B
	nodes []*launcher.Node
	// clients has one element for each node. Document n is created and edited at node n % 3.
	clients  []*client.Client
	sessions []*client.Session
	lastSeq  uint64
}

func (l *lifecycle) connectClients() {
	l.clients = nil
	for _, node := range l.nodes {
		connection, err := client.New(client.Config{Sites: []client.Site{{Name: node.Site, URLs: []string{node.ClientURL}}}})
		require.NoError(l.b, err)
		l.b.Cleanup(connection.Close)
		l.clients = append(l.clients, connection)
	}
}

// visitDocuments uses a random order, so that the store's cache does not help.
func (l *lifecycle) visitDocuments(visit func(index int) error) {
	var group errgroup.Group
	group.SetLimit(lifecycleConcurrency)
	for _, index := range mathrand.Perm(len(l.sessions)) {
		group.Go(func() error { return visit(index) })
	}
	require.NoError(l.b, group.Wait())
}

func (l *lifecycle) openSession(index int, onOpen func(client.Opened)) (err error) {
	options := client.SessionOptions{SkipHistory: true, OnOpen: onOpen}
	l.sessions[index], err = l.clients[index%len(l.clients)].Open(fmt.Sprintf("stored-%d", index), options)
	return err
}

func (l *lifecycle) appendEdit(index, sizeBytes int) error {
	data := make([]byte, sizeBytes)
	rand.Read(data)
	ack, err := l.sessions[index].Append(l.b.Context(), data)
	if err == nil && ack.Seq != l.lastSeq {
		return fmt.Errorf("the edit of document %d has seq %d, expected %d", index, ack.Seq, l.lastSeq)
	}
	return err
}

// writeDocuments opens each document, appends one edit without waiting for the open, and ends the session.
func (l *lifecycle) writeDocuments(sizeBytes int) {
	l.lastSeq++
	l.visitDocuments(func(index int) error {
		if err := l.openSession(index, nil); err != nil {
			return err
		}
		defer l.sessions[index].Close()
		return l.appendEdit(index, sizeBytes)
	})
}

// measureStep reports the duration of run, and the CPU time of all nodes for each document.
func (l *lifecycle) measureStep(name string, run func()) {
	ctx, cancel := context.WithCancel(l.b.Context())
	var profiles sync.WaitGroup
	var cpuTime time.Duration
	for _, node := range l.nodes {
		cpuTime -= node.GetUsage().CPUTime
		if *profileDirectory != "" {
			profiles.Go(func() { saveProfiles(ctx, node, name) })
		}
	}
	startedAt := time.Now()
	run()
	l.b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
	for _, node := range l.nodes {
		cpuTime += node.GetUsage().CPUTime
	}
	l.b.ReportMetric(float64(cpuTime.Microseconds())/float64(len(l.sessions)), name+"-cpu-us")
	cancel()
	profiles.Wait()
}

// saveProfiles writes consecutive CPU profiles of node until ctx ends, which `go tool pprof` merges, and then one of its heap.
func saveProfiles(ctx context.Context, node *launcher.Node, stepName string) {
	saveProfile := func(query, suffix string) {
		response, err := http.Get(node.AdminURL + "/debug/pprof/" + query)
		if err != nil {
			time.Sleep(50 * time.Millisecond) // The node is starting.
			return
		}
		defer response.Body.Close()
		profile, _ := io.ReadAll(response.Body)
		_ = os.WriteFile(filepath.Join(*profileDirectory, stepName+"."+node.Name+suffix), profile, 0o644)
	}
	for number := 0; ctx.Err() == nil; number++ {
		saveProfile(fmt.Sprintf("profile?seconds=%.0f", profileDuration.Seconds()), fmt.Sprintf(".%d.cpu", number))
	}
	saveProfile("heap?gc=1", ".heap")
}

// BenchmarkStoredLifecycle measures the open, the first edit and the close of stored documents. It then cuts the power of one node,
// and writes to all of them from the start of that node on.
func BenchmarkStoredLifecycle(b *testing.B) {
	cluster := launchertest.Start(b, launcher.Config{Map: launchertest.SelectSites(b, 3), Processors: 2, BasePort: *lifecycleBasePort})
	l := &lifecycle{b: b, nodes: cluster.Nodes(), sessions: make([]*client.Session, *storedDocumentCount)}
	l.connectClients()
	l.writeDocuments(500)
	time.Sleep(unloadDuration)

	l.measureStep("open", func() {
		l.visitDocuments(func(index int) error {
			opened := make(chan struct{})
			signalOpen := sync.OnceFunc(func() { close(opened) })
			err := l.openSession(index, func(client.Opened) { signalOpen() })
			if err == nil {
				<-opened
			}
			return err
		})
	})
	l.measureStep("edit", func() {
		l.lastSeq++
		l.visitDocuments(func(index int) error { return l.appendEdit(index, 20) })
	})
	l.measureStep("close", func() {
		for _, session := range l.sessions {
			session.Close()
		}
		time.Sleep(unloadDuration)
	})

	// On a node with any traffic, a sync soon follows the writes of a close.
	require.NoError(b, sendWithRetries(b.Context(), http.MethodPost, l.nodes[0].ClientURL+"/v1/docs/open/edits", "edit", nil))
	require.NoError(b, l.nodes[0].CutPower())
	time.Sleep(2 * time.Second)
	l.measureStep("restart", func() {
		require.NoError(b, l.nodes[0].Start())
		require.NoError(b, l.nodes[0].WaitReady(b.Context()))
		l.connectClients()
		l.writeDocuments(20)
	})
}
