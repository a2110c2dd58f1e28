package yjs_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

var seedCount = flag.Uint64("seeds", 8, "the number of random histories in TestUpdatesOfClientsThatHaveLeftSurviveRandomFaults")

// The seed decides the order of the steps. The gateways' own timing varies between runs.
func TestUpdatesOfClientsThatHaveLeftSurviveRandomFaults(t *testing.T) {
	t.Parallel()
	script := filepath.Join(t.TempDir(), "editors.mjs")
	output, err := exec.Command("npx", "--no", "--", "esbuild", "test/editors.ts", "--bundle", "--format=esm", "--platform=node", "--outfile="+script).CombinedOutput()
	require.NoError(t, err, string(output))
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := startWorld(t, script, seed)
			for range 80 {
				w.runStep()
			}
			w.checkOutcome()
		})
	}
}

// appendFault is what the fabric does with each append.
type appendFault int

const (
	appendSucceeds appendFault = iota
	appendIsRefused
	appendLosesAck
	// requestsFail refuses reads too.
	requestsFail
	appendFaultCount
)

// world has two gateways, and editors whose Y.Docs are in a Node.js process.
type world struct {
	t              *testing.T
	random         *rand.Rand
	requests       *json.Encoder
	responses      *json.Decoder
	clusterVersion version.Gate
	nodes          [2]*fixture
	editors        [3]editor
	// unpromised has every change but those of connections that their client has closed cleanly.
	unpromised [][]byte

	// The service's event loop owns these fields. parked is what a document would keep.
	fault  appendFault
	edits  [][]byte
	parked []*wire.Append
}

// editor is the state of one connection. client is nil while there is none.
type editor struct {
	*client
	nodeIndex int
	claimed   []byte
	sent      [][]byte
	received  chan []byte
	// closeCode gets the code of the node's close frame, or -1 if Close has read that.
	closeCode chan websocket.StatusCode
}

func startWorld(t *testing.T, script string, seed uint64) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	w.nodes[0] = startFixture(t, w.getConfig())
	w.nodes[1] = w.nodes[0].startGateway(w.getConfig())
	w.nodes[0].service.SetInterceptor(w.interceptRequest)
	process := exec.CommandContext(t.Context(), "node", script, fmt.Sprint(seed))
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	process.Stderr, w.requests, w.responses = os.Stderr, json.NewEncoder(input), json.NewDecoder(output)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	return w
}

func (w *world) getConfig() gateway.Config {
	return gateway.Config{ClusterVersion: &w.clusterVersion, YjsLimits: room.Limits{RetryTimeout: 300 * time.Millisecond}}
}

func (w *world) callYjs(operation string, editorIndex int, data ...[]byte) (results [][]byte) {
	require.NoError(w.t, w.requests.Encode(map[string]any{"operation": operation, "editor": editorIndex, "data": append([][]byte{}, data...)}))
	require.NoError(w.t, w.responses.Decode(&results))
	return results
}

func (w *world) interceptRequest(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
	edits, response := request.GetAppend(), wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected")
	if w.fault == requestsFail || edits != nil && w.fault == appendIsRefused {
		done(response)
		return
	}
	result := &wire.Response{IsParked: true}
	if edits.GetParking() != nil {
		w.parked = append(w.parked, edits)
	} else if result = execute(); result.Error == nil {
		w.edits = append(w.edits, edits.GetEdits()...)
	}
	if edits == nil || w.fault == appendSucceeds {
		response = result
	}
	done(response)
}

// releaseParked appends the parked updates whose conditions hold, as an owner does.
func (w *world) releaseParked() {
	f, released := w.nodes[0], [][]byte(nil)
	var document yjs.Document
	document.Apply(yjs.ParseValidUpdate(f.mergeStored()))
	f.service.Run(func() {
		w.parked = slices.DeleteFunc(w.parked, func(parked *wire.Append) bool {
			update, merged := yjs.ParseValidUpdate(parked.Edits[0]), document.Clone()
			merged.Apply(update)
			required, _ := yjs.ParseStateVector(parked.Parking.RequiredStateVector)
			for client, clock := range required {
				if merged.StateVector()[client] < clock {
					return false
				}
			}
			if w.fault != appendSucceeds || !document.HasDependencies(update) {
				return false
			}
			released = append(released, parked.Edits[0])
			return true
		})
	})
	f.postEdits(released...)
}

func (w *world) runStep() {
	index, nodeIndex := w.random.IntN(len(w.editors)), w.random.IntN(len(w.nodes))
	e := &w.editors[index]
	switch choice, other := w.random.IntN(100), w.random.IntN(len(w.editors)*int(appendFaultCount)); {
	case choice < 35:
		w.makeChange(index)
	case choice < 65 && e.client == nil:
		w.connect(index, nodeIndex)
		w.makeChange(index)
	case choice < 55:
		w.disconnect(index)
	case choice < 72:
		w.receiveMessages(index)
	case choice < 78: // Two tabs of a browser share their changes.
		w.callYjs("apply", index, w.callYjs("encodeDifference", other%len(w.editors), yjs.StateVector{}.Encode())...)
	case choice < 86:
		w.nodes[0].service.Run(func() { w.fault = appendFault(other) % appendFaultCount })
	case choice < 89:
		if store := w.nodes[nodeIndex].store; !store.HasFailed() { // A failed store stays so until its process ends.
			store.FailAfter(other)
		}
	case choice < 94:
		w.crashNode(nodeIndex, other)
	case choice < 96:
		w.stopNode(nodeIndex)
	case choice < 99:
		w.clusterVersion.Finalize()
	default:
		w.releaseParked()
	}
}

// send ignores a closed connection, as y-websocket does.
func (e *editor) send(messageType yjs.MessageType, payload []byte) {
	_ = e.socket.Write(e.ctx, websocket.MessageBinary, append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...))
}

func (w *world) makeChange(index int) {
	if e := &w.editors[index]; e.client == nil {
		w.unpromised = append(w.unpromised, w.callYjs("change", index, yjs.StateVector{}.Encode())...)
	} else {
		update := w.callYjs("change", index, e.claimed)[0]
		e.sent = append(e.sent, update)
		e.send(yjs.MessageUpdate, update)
	}
}

func (w *world) connect(index, nodeIndex int) {
	e := editor{client: w.nodes[nodeIndex].dialClient(), nodeIndex: nodeIndex, claimed: w.callYjs("encodeVector", index)[0], received: make(chan []byte, 1000)}
	e.closeCode = make(chan websocket.StatusCode, 1)
	e.send(yjs.MessageSyncStep1, e.claimed)
	w.editors[index] = e
	go func() {
		_, data, err := e.socket.Read(e.ctx)
		for ; err == nil; _, data, err = e.socket.Read(e.ctx) {
			e.received <- data
		}
		e.closeCode <- websocket.CloseStatus(err)
	}()
}

func (w *world) receiveMessages(index int) {
	for e := &w.editors[index]; len(e.received) > 0; {
		messageType, payload, err := yjs.ParseMessage(<-e.received)
		require.NoError(w.t, err)
		switch messageType {
		case yjs.MessageSyncStep1:
			e.send(yjs.MessageSyncStep2, w.callYjs("encodeDifference", index, payload)[0])
		case yjs.MessageSyncStep2, yjs.MessageUpdate:
			w.callYjs("apply", index, payload)
		default:
		}
	}
}

// disconnect takes the node's answer to the close frame as the promise to store the connection's changes.
func (w *world) disconnect(index int) {
	e := &w.editors[index]
	if e.client == nil {
		return
	}
	if e.socket.Close(websocket.StatusNormalClosure, "") != nil || <-e.closeCode > websocket.StatusNormalClosure {
		w.unpromised = append(w.unpromised, e.sent...)
	}
	*e = editor{}
}

func (w *world) dropConnections(nodeIndex int) {
	for index := range w.editors {
		if e := &w.editors[index]; e.client != nil && e.nodeIndex == nodeIndex {
			_ = e.socket.CloseNow() // The node may have closed it.
			w.unpromised, *e = append(w.unpromised, e.sent...), editor{}
		}
	}
}

// crashNode loses the memory, unless the store has failed. A node then saves its unwritten entries as it ends.
func (w *world) crashNode(nodeIndex, unsyncedCount int) {
	f := w.nodes[nodeIndex]
	var file bytes.Buffer
	if f.store.HasFailed() {
		require.NoError(w.t, f.queue.TakeSnapshot(pending.ScopeUnwritten).WriteFile(w.t.Context(), &file))
	}
	store := f.store.Crash(unsyncedCount)
	w.dropConnections(nodeIndex)
	f.crashGateway()
	w.nodes[nodeIndex] = f.startOnStore(store, w.getConfig())
	w.importFile(w.nodes[nodeIndex], file.Bytes())
}

// stopNode moves the queue to the file of release 0.3.0.
func (w *world) stopNode(nodeIndex int) {
	f := w.nodes[nodeIndex]
	f.store.FailAfter(math.MaxInt)
	w.dropConnections(nodeIndex)
	ctx, cancel := context.WithTimeout(w.t.Context(), 50*time.Millisecond)
	defer cancel()
	_ = f.Shutdown(ctx) // It may report the timeout.
	f.WaitForHandovers(w.t.Context())
	var file bytes.Buffer
	snapshot := f.queue.TakeSnapshot(pending.ScopeAll)
	require.NoError(w.t, snapshot.WriteFile(w.t.Context(), &file))
	require.NoError(w.t, snapshot.EraseEntries(w.t.Context()))
	w.nodes[nodeIndex] = f.startOnStore(f.store.Crash(0), w.getConfig())
	w.importFile(w.nodes[nodeIndex], file.Bytes())
}

func (w *world) importFile(f *fixture, file []byte) {
	if len(file) > 0 {
		require.NoError(w.t, pending.ReadFile(bytes.NewReader(file), int64(len(file)), func(entry *pending.Entry) {
			require.NoError(w.t, f.queue.Import(w.t.Context(), entry))
		}))
	}
}

func (w *world) listEdits() (edits [][]byte) {
	w.nodes[0].service.Run(func() { edits = slices.Clone(w.edits) })
	return edits
}

// checkOutcome ends the faults. No editor returns, and only the changes without a promise are supplied again.
func (w *world) checkOutcome() {
	for index := range w.editors {
		w.disconnect(index)
	}
	w.nodes[0].service.Run(func() { w.fault = appendSucceeds })
	for _, f := range w.nodes {
		f.store.FailAfter(math.MaxInt)
		f.waitForRelease()
	}
	w.releaseParked()
	require.Empty(w.t, string(bytes.Join(w.callYjs("checkOrder", 0, w.listEdits()...), nil)))

	w.nodes[0].postEdits(w.unpromised...)
	var missing string
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		for _, f := range w.nodes {
			f.waitForRelease()
		}
		w.releaseParked()
		if missing = string(bytes.Join(w.callYjs("checkContent", 0, w.listEdits()...), []byte(", "))); missing == "" {
			break
		}
	}
	require.Empty(w.t, missing, "%d updates are parked", len(w.parked))
	for _, f := range w.nodes {
		f.waitUntilEmpty()
	}
}
