// Package adminapi serves the fabric-wide endpoints of the admin port: status, document search,
// draining, removal, the revocation of certificates and the end of an upgrade. The caller authenticates the requests.
package adminapi

import (
	"cmp"
	"log/slog"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/gzhttp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/operations"
)

const (
	maxNameBytes = 1 << 10
	// maxActiveRequests bounds the unfinished requests, because each may query every node.
	maxActiveRequests = 32
)

var jsonOptions = protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}

// task is the part of a request that runs on the event loop. It calls reply exactly once.
type task func(f *fabric.Fabric, reply func(proto.Message, *protocol.Error))

type result struct {
	message proto.Message
	failure *protocol.Error
}

type server struct {
	loop      *eventloop.Loop
	getFabric func() *fabric.Fabric
	logger    *slog.Logger
	slots     chan struct{}
}

// Register adds the endpoints to mux. The caller passes them no request until loop runs.
func Register(mux *http.ServeMux, loop *eventloop.Loop, getFabric func() *fabric.Fabric, logger *slog.Logger) {
	s := &server{loop: loop, getFabric: getFabric, logger: logger, slots: make(chan struct{}, maxActiveRequests)}
	mux.Handle("GET "+admin.PathStatus, gzhttp.GzipHandler(s.newHandler(parseStatus, "site", "fresh")))
	mux.Handle("GET "+admin.PathDocuments, s.newHandler(parseSearch, "prefix"))
	mux.Handle("GET "+admin.PathLocation, s.newHandler(parseLocate, "id"))
	mux.Handle("GET "+admin.PathSafeToStop, s.newHandler(parseStopCheck, "nodes", "sites", "failure_domains"))
	mux.Handle("POST "+admin.PathDrain, s.newCommandHandler(parseDrain))
	mux.Handle("POST "+admin.PathRemove, s.newCommandHandler(parseRemove))
	mux.Handle("POST "+admin.PathFinalize, s.newCommandHandler(parseFinalize))
	mux.Handle("POST "+admin.PathEndorse, s.newCommandHandler(parseEndorse))
	mux.Handle("POST "+admin.PathRevokeCertificates, s.newCommandHandler(parseRevoke))
}

func (s *server) newHandler(parse func(*http.Request) (task, *protocol.Error), parameters ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		run, failure := parse(r)
		failure = cmp.Or(httpapi.CheckRequestHead(r, parameters...), failure)
		var message proto.Message
		if failure == nil {
			message, failure = s.runTask(r, run)
		}
		writeReply(w, message, failure)
	})
}

func writeReply(w http.ResponseWriter, message proto.Message, failure *protocol.Error) {
	if failure != nil {
		problem.Write(w, failure)
		return
	}
	encoded, err := jsonOptions.Marshal(message)
	if err != nil {
		problem.Write(w, protocol.NewError(protocol.CodeUnavailable, "encode the reply: %v", err))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(encoded)
}

func (s *server) runTask(r *http.Request, run task) (proto.Message, *protocol.Error) {
	select {
	case s.slots <- struct{}{}:
	default:
		return nil, protocol.NewError(protocol.CodeOverloaded, "the node already runs %d admin requests", maxActiveRequests)
	}
	outcome, err := eventloop.Call(r.Context(), s.loop, func(done func(result)) {
		run(s.getFabric(), func(message proto.Message, failure *protocol.Error) {
			<-s.slots
			done(result{message, failure})
		})
	})
	if err != nil {
		return nil, protocol.NewError(protocol.CodeUnavailable, "%v", err)
	}
	return outcome.message, outcome.failure
}

// toRefusal returns nil for a nil err.
func toRefusal(err error) *protocol.Error {
	if err == nil {
		return nil
	}
	return protocol.NewError(protocol.CodeInvalidRequest, "%v", err)
}

func parseStatus(r *http.Request) (task, *protocol.Error) {
	site, isFresh := r.URL.Query().Get("site"), r.URL.Query().Get("fresh") != "false"
	return func(f *fabric.Fabric, reply func(proto.Message, *protocol.Error)) {
		switch refusal := f.Operations().CheckOwnAdmission(); {
		case refusal != nil:
			reply(nil, toRefusal(refusal))
		case site == "":
			f.Operations().CollectStatus(isFresh, func(status *wire.ClusterStatus) { reply(status, nil) })
		default:
			f.Operations().CollectSiteStatus(site, isFresh, func(status *wire.ClusterStatus, err error) { reply(status, toRefusal(err)) })
		}
	}, nil
}

func parseStopCheck(r *http.Request) (task, *protocol.Error) {
	listNames := func(parameter string) []string {
		return strings.FieldsFunc(r.URL.Query().Get(parameter), func(character rune) bool { return character == ',' })
	}
	selection := operations.StopSelection{Nodes: listNames("nodes"), Sites: listNames("sites"), FailureDomains: listNames("failure_domains")}
	return func(f *fabric.Fabric, reply func(proto.Message, *protocol.Error)) {
		if refusal := f.Operations().CheckOwnAdmission(); refusal != nil {
			reply(nil, toRefusal(refusal))
			return
		}
		f.Operations().CheckStop(selection, func(check *wire.StopCheck, err error) { reply(check, toRefusal(err)) })
	}, nil
}

func parseSearch(r *http.Request) (task, *protocol.Error) {
	prefix := r.URL.Query().Get("prefix")
	if len(prefix) > protocol.MaxIDBytes || !utf8.ValidString(prefix) {
		return nil, protocol.NewError(protocol.CodeInvalidDocumentID, "prefix must be at most %d bytes of UTF-8", protocol.MaxIDBytes)
	}
	return func(f *fabric.Fabric, reply func(proto.Message, *protocol.Error)) {
		f.Operations().SearchDocuments(prefix, func(list *wire.DocumentList) { reply(list, nil) })
	}, nil
}

func parseLocate(r *http.Request) (task, *protocol.Error) {
	documentID := r.URL.Query().Get("id")
	return func(f *fabric.Fabric, reply func(proto.Message, *protocol.Error)) {
		f.Service().Submit(documentID, wire.NewLocateRequest(), func(response *wire.Response) {
			if response.Error != nil {
				reply(nil, problem.FromWire(response.Error))
			} else {
				reply(convert.Location(response.Location), nil)
			}
		})
	}, protocol.ValidateDocumentID(documentID)
}
