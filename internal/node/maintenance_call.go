package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/node/eventloop"
)

// callCopyCount copies of a call are in memory at a time: its body, its decoded form and its frame to the owner.
const callCopyCount = 3

// callIdleTimeout releases the memory of a stalled upload before a command that waits for it times out.
const callIdleTimeout = time.Minute

// resultPadding is a MaintenanceResult whose wire_version is 0, which a decoder merges with the result that follows.
var resultPadding = protowire.AppendVarint(protowire.AppendTag(nil, 4, protowire.VarintType), 0)

// idleTimeoutReader reads a request's body. The server clears the last deadline at the body's end.
type idleTimeoutReader struct {
	body       io.Reader
	controller *http.ResponseController
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.controller.SetReadDeadline(time.Now().Add(callIdleTimeout)); err != nil {
		return 0, err
	}
	return r.body.Read(buffer)
}

func (n *node) serveMaintenanceCall(w http.ResponseWriter, r *http.Request) {
	if refusal := n.state.readinessRefusal.Load(); refusal.GetCode() == wire.ErrorCode_ERROR_CODE_NOT_INITIALIZED {
		problem.Write(w, problem.FromWire(refusal))
		return
	}
	if r.ContentLength < 0 || r.ContentLength > host.MaxFrameBytes {
		problem.Write(w, protocol.NewError(protocol.CodeInvalidRequest, "Content-Length is required, and must be at most %d", host.MaxFrameBytes))
		return
	}
	// A large call is admitted before its upload. A small one is admitted afterwards, when its response can show progress.
	uploadBytes, controller := 0, n.loop.Admission()
	if r.ContentLength > capacity.MaxSmallInputBytes {
		if uploadBytes = callCopyCount * int(r.ContentLength); awaitAdmission(r.Context(), controller, uploadBytes) != nil {
			return
		}
		defer controller.Release(admission.Background, uploadBytes)
	}
	call, encoded := &wire.MaintenanceCall{}, make([]byte, r.ContentLength)
	_, err := io.ReadFull(idleTimeoutReader{r.Body, http.NewResponseController(w)}, encoded)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		problem.Write(w, protocol.NewError(protocol.CodeUploadTimeout, "no byte of the body arrived for %s", callIdleTimeout))
		return
	}
	if err == nil {
		err = call.UnmarshalVT(encoded)
	}
	if err != nil {
		problem.Write(w, protocol.NewError(protocol.CodeInvalidRequest, "the body is not a MaintenanceCall: %v", err))
		return
	}
	if !isReadOnly(call) && !n.cookie.admitCommand(w, r) {
		return
	}
	w.Header().Set("Content-Type", "application/protobuf")
	stopPadding := startPadding(w, n.gate.IsHung)
	var result *wire.MaintenanceResult
	if uploadBytes == 0 {
		if err = awaitAdmission(r.Context(), controller, callCopyCount*len(encoded)); err == nil {
			defer controller.Release(admission.Background, callCopyCount*len(encoded))
		}
	}
	if err == nil {
		result, err = eventloop.Call(r.Context(), n.loop, func(done func(*wire.MaintenanceResult)) { n.fabric.Maintenance().Execute(call, done) })
	}
	if hasSentStatus := stopPadding(); err != nil && hasSentStatus {
		panic(http.ErrAbortHandler)
	} else if err != nil {
		problem.Write(w, protocol.NewError(protocol.CodeUnavailable, "%v", err))
		return
	}
	n.auditMaintenance(r, call, result)
	output := n.gate.NewWorker(admission.Background).WrapWriter(w)
	for _, part := range encodeResult(result) {
		_, _ = output.Write(part) // The command reports an incomplete body.
	}
}

// awaitAdmission fails only at the end of ctx. Otherwise the caller must release sizeBytes.
func awaitAdmission(ctx context.Context, controller *admission.Controller, sizeBytes int) error {
	for {
		retryAfter, isAdmitted := controller.Admit(admission.Background, sizeBytes)
		if isAdmitted {
			return nil
		}
		select {
		case <-time.After(retryAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startPadding sends the status 200 at the deadline of a request, and from then on resultPadding, unless the event loop is hung. A
// backup's read may wait longer for its content, and the result of a call has its own error. The caller must not use w before stop.
func startPadding(w http.ResponseWriter, isHung func() bool) (stop func() (hasSentStatus bool)) {
	stopRequested, stopped := make(chan struct{}), make(chan bool)
	go func() {
		hasSentStatus := false
		for delay := timeouts.GatewayDeadline; ; delay = timeouts.ProgressNotice {
			select {
			case <-stopRequested:
				stopped <- hasSentStatus
				return
			case <-time.After(delay):
			}
			if !hasSentStatus || !isHung() {
				// These fail only if the command has disconnected.
				_, _ = w.Write(resultPadding)
				_ = http.NewResponseController(w).Flush()
				hasSentStatus = true
			}
		}
	}()
	return func() bool {
		close(stopRequested)
		return <-stopped
	}
}

// isReadOnly lists the calls of a backup and of a diagnosis, so any other call needs the admin cookie.
func isReadOnly(call *wire.MaintenanceCall) bool {
	read, inspection := call.GetRequest().GetRead(), call.GetInspection()
	return call.GetListSites() || call.GetRequest().GetShardList() != nil || read != nil && !read.Create || inspection != nil && !inspection.Revive
}

// encodeResult returns the encoding of result in parts, without a copy of its snapshot's data. That data
// comes last, as a second MaintenanceResult, which a decoder merges with the first.
func encodeResult(result *wire.MaintenanceResult) [][]byte {
	var prefix, data []byte
	if snapshot := result.GetResponse().GetPage().GetSnapshot(); snapshot != nil {
		data, snapshot.Data = snapshot.Data, nil
		// These are Snapshot.data, Page.snapshot, Response.page and MaintenanceResult.response.
		for _, field := range []protowire.Number{2, 4, 7, 1} {
			header := protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(len(prefix)+len(data)))
			prefix = append(header, prefix...)
		}
	}
	return [][]byte{disk.Encode(result), prefix, data}
}
