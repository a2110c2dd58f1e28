package endtoend

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// requestTimer times requests at the first site of a cluster, which owns the documents.
type requestTimer struct {
	cluster *launcher.Cluster
	node    *launcher.Node
	client  *client.Client
}

func newRequestTimer(b *testing.B) *requestTimer {
	cluster := launchertest.Start(b, launcher.Config{EmulateDisk: true, Placement: "static", Processors: 2})
	return &requestTimer{cluster, cluster.Nodes()[0], newClient(b, cluster.Nodes()[0])}
}

func (r *requestTimer) getCPUTime() (total time.Duration) {
	for _, node := range r.cluster.Nodes() {
		total += node.GetUsage().CPUTime
	}
	return total
}

// timePrepared reports the latency of the request that prepare returns, and the mean CPU time of all nodes, which has a resolution of 10 ms.
func (r *requestTimer) timePrepared(b *testing.B, name string, prepare func(*testing.B) (request func())) {
	b.Run(name, func(b *testing.B) {
		var cpuTime time.Duration
		reportLatencies(b, func() time.Duration {
			request := prepare(b)
			cpuTime -= r.getCPUTime()
			startedAt := time.Now()
			request()
			latency := time.Since(startedAt)
			cpuTime += r.getCPUTime()
			return latency
		})
		b.ReportMetric(cpuTime.Seconds()*1e3/float64(b.N), "node-cpu-ms")
	})
}

func (r *requestTimer) timeRequest(b *testing.B, name string, request func(*testing.B)) {
	r.timePrepared(b, name, func(b *testing.B) func() { return func() { request(b) } })
}

// sendHTTP requires a success, and returns the body.
func (r *requestTimer) sendHTTP(b *testing.B, methodAndPath string, body []byte) []byte {
	method, path, _ := strings.Cut(methodAndPath, " ")
	request, err := http.NewRequestWithContext(b.Context(), method, r.node.ClientURL+path, bytes.NewReader(body))
	require.NoError(b, err)
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(b, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(b, err)
	require.Less(b, response.StatusCode, 300, "%s: %s", methodAndPath, content[:min(len(content), 500)])
	return content
}

func (r *requestTimer) runCommand(b *testing.B, arguments ...string) {
	var errorOutput bytes.Buffer
	command := exec.Command(launchertest.GetBinary(b), append([]string{"doc", "--url", r.node.ClientURL}, arguments...)...)
	command.Stderr = &errorOutput
	require.NoError(b, command.Run(), errorOutput.String())
}

// timeInterfaces times one operation on each interface. In methodAndPath and command, {id} stands for the result of getID, which is not timed.
func (r *requestTimer) timeInterfaces(b *testing.B, name string, getID func(*testing.B) string, native func(*testing.B, string) error, methodAndPath, command string) {
	for index, request := range []func(*testing.B, string){
		func(b *testing.B, id string) { require.NoError(b, native(b, id)) },
		func(b *testing.B, id string) { r.sendHTTP(b, strings.ReplaceAll(methodAndPath, "{id}", id), nil) },
		func(b *testing.B, id string) {
			r.runCommand(b, strings.Fields(strings.ReplaceAll(command, "{id}", id))...)
		},
	} {
		r.timePrepared(b, name+"/"+[]string{"native", "http", "cli"}[index], func(b *testing.B) func() {
			id := getID(b)
			return func() { request(b, id) }
		})
	}
}

func generateID(*testing.B) string { return rand.Text() }

func dropResult[T any](_ T, err error) error { return err }

// BenchmarkClusterRequests measures the requests that need no existing document.
func BenchmarkClusterRequests(b *testing.B) {
	r := newRequestTimer(b)
	r.timeInterfaces(b, "create", generateID, func(b *testing.B, id string) error { return dropResult(r.client.Create(b.Context(), id)) },
		"PUT /v1/docs/{id}", "create {id}")
	r.timeInterfaces(b, "generate", generateID, func(b *testing.B, _ string) error { return dropResult(r.client.CreateWithPrefix(b.Context(), "team/")) },
		"POST /v1/docs?prefix=team/", "create --prefix team/")
	r.timeInterfaces(b, "list", generateID, func(b *testing.B, _ string) error {
		return dropResult(r.client.List(b.Context(), "team", client.ListOptions{}))
	}, "GET /v1/docs?prefix=team", "list team")
	r.timeInterfaces(b, "changes", generateID, func(b *testing.B, _ string) error { return dropResult(r.client.ReadChanges(b.Context(), "team", "")) },
		"GET /v1/changes?prefix=team", "changes team")
	r.timeRequest(b, "sites/http", func(b *testing.B) { r.sendHTTP(b, "GET /v1/sites", nil) })
}

// BenchmarkDocumentRequests measures each request for an opaque document.
func BenchmarkDocumentRequests(b *testing.B) {
	r := newRequestTimer(b)
	for _, shape := range []struct {
		name                              string
		authorCount, editCount, editBytes int
	}{{"small", 2, 100, 50}, {"edits=200000", 10, 200_000, 50}, {"authors=4000", 4000, 8000, 50}, {"bytes=32MB", 2, 100, 320_000}} {
		b.Run(shape.name, func(b *testing.B) {
			id, edit := generateID(b), make([]byte, shape.editBytes)
			rand.Read(edit)
			var authors sync.WaitGroup
			for range shape.authorCount {
				authors.Go(func() {
					session := openSession(b, r.client, id, client.SessionOptions{SkipHistory: true})
					defer session.Close()
					appendEdits(b, session, slices.Repeat([]string{string(edit)}, shape.editCount/shape.authorCount)...)
				})
			}
			authors.Wait()
			r.timeReads(b, id, uint64(shape.editCount))
			r.timeWrites(b, id)
		})
	}
}

func (r *requestTimer) timeReads(b *testing.B, id string, lastSeq uint64) {
	getID := func(*testing.B) string { return id }
	for name, after := range map[string]uint64{"open": 0, "resume": lastSeq - 1} {
		r.timeRequest(b, name+"/native", func(b *testing.B) {
			synced := make(chan uint64, 10)
			defer openSession(b, r.client, id, client.SessionOptions{After: after, OnSynced: func(seq uint64) { synced <- seq }}).Close()
			require.Equal(b, lastSeq, <-synced)
		})
	}
	r.timeInterfaces(b, "first-page", getID, func(b *testing.B, id string) error {
		return dropResult(r.client.Read(b.Context(), id, client.ReadOptions{}))
	}, "GET /v1/docs/{id}", "read {id} --raw")
	r.timeInterfaces(b, "last-edit", getID, func(b *testing.B, id string) error { return dropResult(r.client.ReadAll(b.Context(), id, lastSeq-1)) },
		fmt.Sprint("GET /v1/docs/{id}?after=", lastSeq-1), fmt.Sprint("read {id} --after ", lastSeq-1))
	r.timeInterfaces(b, "version", getID, func(b *testing.B, id string) error { return dropResult(r.client.ReadVersion(b.Context(), id, 1)) },
		"GET /v1/docs/{id}?at_seq=1", "read {id} --at-seq 1")
	r.timeRequest(b, "version-at-time/http", func(b *testing.B) {
		r.sendHTTP(b, "GET /v1/docs/"+id+"?limit=1&at_time="+time.Now().UTC().Format(time.RFC3339Nano), nil)
	})
	r.timeInterfaces(b, "locate", getID, func(b *testing.B, id string) error { return dropResult(r.client.Locate(b.Context(), id)) },
		"GET /v1/docs/{id}/location", "locate {id}")
}

func (r *requestTimer) timeWrites(b *testing.B, id string) {
	// A copy replaces the previous one, which bounds the cluster's memory.
	copyID := ""
	replaceCopyID := func(b *testing.B) string {
		if copyID != "" {
			_ = r.client.Delete(b.Context(), copyID) // The timed request may have deleted it.
		}
		copyID = generateID(b)
		return copyID
	}
	copyDocument := func(b *testing.B, targetID string) error {
		return dropResult(r.client.Copy(b.Context(), id, targetID, client.CopyOptions{}))
	}
	createCopy := func(b *testing.B) string {
		require.NoError(b, copyDocument(b, replaceCopyID(b)))
		return copyID
	}
	r.timeInterfaces(b, "copy", replaceCopyID, copyDocument, "PUT /v1/docs/{id}?copy_from="+id, "create {id} --copy-from "+id)
	r.timeInterfaces(b, "delete", createCopy, func(b *testing.B, id string) error { return r.client.Delete(b.Context(), id) },
		"DELETE /v1/docs/{id}", "delete {id}")
	r.timeInterfaces(b, "snapshot", createCopy, func(b *testing.B, id string) error { return r.client.WriteSnapshot(b.Context(), id, 90, nil) },
		"PUT /v1/docs/{id}/snapshot?seq=90", "snapshot {id} x --seq 90")
	site := r.cluster.Nodes()[3].Site
	r.timeInterfaces(b, "move", createCopy, func(b *testing.B, id string) error { return dropResult(r.client.Move(b.Context(), id, site)) },
		"POST /v1/docs/{id}/move?site="+site, "move {id} "+site)
	session := openSession(b, r.client, id, client.SessionOptions{SkipHistory: true})
	defer session.Close()
	r.timeInterfaces(b, "append", func(*testing.B) string { return id }, func(b *testing.B, _ string) error {
		return dropResult(session.Append(b.Context(), []byte("x")))
	}, "POST /v1/docs/{id}/edits", "append {id} x")
}
