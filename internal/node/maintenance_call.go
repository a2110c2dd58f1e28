package node

import (
	"io"
	"net/http"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/eventloop"
)

func (n *node) serveMaintenanceCall(w http.ResponseWriter, r *http.Request) {
	if refusal := n.state.readinessRefusal.Load(); refusal.GetCode() == wire.ErrorCode_ERROR_CODE_NOT_INITIALIZED {
		problem.Write(w, problem.FromWire(refusal))
		return
	}
	call := &wire.MaintenanceCall{}
	encoded, err := io.ReadAll(http.MaxBytesReader(w, r.Body, host.MaxFrameBytes))
	if err == nil {
		err = call.UnmarshalVT(encoded)
	}
	if err != nil {
		problem.Write(w, protocol.NewError(protocol.CodeInvalidRequest, "the body is not a MaintenanceCall: %v", err))
		return
	}
	result, err := eventloop.Call(r.Context(), n.loop, func(done func(*wire.MaintenanceResult)) {
		n.fabric.Maintenance().Execute(call, done)
	})
	if err != nil {
		problem.Write(w, protocol.NewError(protocol.CodeUnavailable, "%v", err))
		return
	}
	w.Header().Set("Content-Type", "application/protobuf")
	_, _ = w.Write(disk.Encode(result))
}
