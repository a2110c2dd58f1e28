package timing

import (
	"math/bits"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// SlowDuration is the time from which a request is logged.
	SlowDuration = 500 * time.Millisecond
	// Each doubling of SlowDuration has its own rate limit, so that many slow requests cannot hide a slower one.
	bucketCount  = 4
	lineInterval = time.Second
)

var stageKeys = [stageCount]string{
	EntryQueue: "entry_queue_ms", Routing: "routing_ms", Network: "network_ms", OwnerQueue: "owner_queue_ms", Election: "election_ms",
	Sync: "sync_ms", Replication: "replication_ms", Transfer: "transfer_ms", Unanswered: "unanswered_ms", ShareQueue: "share_queue_ms",
}

// Log writes the slow requests of one gateway.
type Log struct {
	env     *host.Environment
	buckets [bucketCount]bucket
}

type bucket struct {
	nextLineAt      time.Duration
	suppressedCount int
}

// NewLog returns a Log that writes to the logger of env.
func NewLog(env *host.Environment) *Log { return &Log{env: env} }

// Request is a client's request as its gateway has seen it.
type Request struct {
	Key string
	// Operation is the name of the request in the log.
	Operation string
	// ReceivedAt is when the request reached the socket, and StartedAt when it left the gateway's queues.
	ReceivedAt, StartedAt time.Duration
	// ShareWait is how long the request, or the session that it joined meanwhile, has waited for its tenant's share before StartedAt.
	ShareWait time.Duration
}

// RecordResponse logs request, which response answers now, if it was slow.
func (l *Log) RecordResponse(request Request, response *wire.Response) {
	now := l.env.Clock.Now()
	total := now - request.ReceivedAt
	if total < SlowDuration {
		return
	}
	limit := &l.buckets[min(bits.Len64(uint64(total/SlowDuration)), bucketCount)-1]
	if now < limit.nextLineAt {
		limit.suppressedCount++
		return
	}
	// The sessions of one document may share a response.
	stages := Extend(&wire.Response{Timing: response.Timing.CloneVT()})
	stages.PrependNode(l.env.Self.Name)
	entryWait := request.StartedAt - request.ReceivedAt
	stages.AddDuration(ShareQueue, min(request.ShareWait, entryWait))
	stages.AddDuration(EntryQueue, entryWait-request.ShareWait)
	stages.AddRemainder(Transfer, total)
	attributes := []any{
		"operation", request.Operation, "document", location.DocumentID(request.Key), "total_ms", total.Milliseconds(),
		"route", strings.Join(stages.timing.Route, ","), "forwards", response.ForwardCount, "redirects", response.RedirectCount,
		"lookup_hops", response.LookupHops,
	}
	for stage, key := range stageKeys {
		attributes = append(attributes, key, stages.timing.StageMs[stage])
	}
	if failure := response.Error; failure != nil {
		attributes = append(attributes, "error", failure.Message)
	}
	l.env.Logger.Info("slow request", append(attributes, "suppressed_count", limit.suppressedCount)...)
	*limit = bucket{nextLineAt: now + lineInterval}
}

// GetOperationName returns the Request.Operation of request.
func GetOperationName(request *wire.Request) string {
	switch request.Operation.(type) {
	case *wire.Request_Append:
		return "append"
	case *wire.Request_Read, *wire.Request_ReadRange:
		return "read"
	case *wire.Request_HistoryRead:
		return "history"
	case *wire.Request_Snapshot:
		return "snapshot"
	case *wire.Request_Create:
		return "create"
	case *wire.Request_Delete:
		return "delete"
	case *wire.Request_Locate:
		return "locate"
	case *wire.Request_Move:
		return "move"
	case *wire.Request_Restore:
		return "restore"
	case *wire.Request_ListDocuments:
		return "list"
	default:
		return "other"
	}
}
