package fabric_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/randominput"
)

func drawMaintenanceCall(g randominput.Generator, site string) *wire.MaintenanceCall {
	existing := location.DocumentKey(documentID)
	key := randominput.DrawElement(g, existing, existing, existing, location.HomeShardKey(existing), "dmissing", "d\xff", "",
		"d"+strings.Repeat("x", math.MaxUint16-1), "d"+strings.Repeat("x", math.MaxUint16))
	call := &wire.MaintenanceCall{Key: key, EntrySite: randominput.DrawElement(g, "", "", site, "unknown")}
	switch g.IntN(4) {
	case 0:
		call.Operation = &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{}}
	case 1:
		call.Operation = &wire.MaintenanceCall_Salvage{Salvage: &wire.Salvage{}}
	default:
		call.Operation = &wire.MaintenanceCall_Request{Request: randominput.DrawElement(g,
			&wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}},
			&wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{}}},
			&wire.Request{Operation: &wire.Request_ShardList{ShardList: &wire.ShardList{}}},
			&wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{}}},
			&wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}},
		)}
	}
	operation := getOperation(call.ProtoReflect())
	if call.GetRequest() == nil || g.IntN(4) == 0 {
		g.FillMessage(operation, 5)
	}
	if call.GetRequest() != nil {
		g.FillMessage(getOperation(operation), 5)
	}
	return call
}

func getOperation(message protoreflect.Message) protoreflect.Message {
	return message.Mutable(message.WhichOneof(message.Descriptor().Oneofs().ByName("operation"))).Message()
}

func TestNoMaintenanceCallMakesANodePanic(t *testing.T) {
	for seed := range uint64(4) {
		t.Run("", func(t *testing.T) {
			c := newArchivingCluster(t, longRetention)
			c.appendEdits(0, 1, "a", "b")
			c.writeSnapshot(1, "A")
			c.RunFor(2 * archiveInterval)
			g := randominput.Generator{
				Rand: rand.New(rand.NewPCG(seed, 0)), Strings: []string{"writer", documentID, getSiteName(1), strings.Repeat("x", 70_000)},
				Bytes: [][]byte{{0}, []byte("data"), []byte(strings.Repeat("\xff", 9))},
			}
			g.FillKnown = func(message proto.Message) bool {
				node, isNode := message.(*wire.Node)
				if isNode = isNode && g.IntN(4) > 0; isNode {
					proto.Merge(node, randominput.DrawElement(g, c.Nodes()...).Self)
				}
				return isNode
			}
			for range 100 {
				call, node := drawMaintenanceCall(g, getSiteName(2)), randominput.DrawElement(g, c.Nodes()...)
				require.NotPanics(t, func() {
					isAnswered := false
					node.Do(func() {
						getFabric(node).Maintenance().Execute(call.CloneVT(), func(*wire.MaintenanceResult) { isAnswered = true })
					})
					c.RunUntil(time.Second, func() bool { return isAnswered })
				}, "seed %d: %.1000v", seed, call)
			}
			c.RunFor(time.Minute)
		})
	}
}

func TestInspectionOfARecordWithoutAGroupIsAnswered(t *testing.T) {
	c := newCluster(t)
	record := &wire.Record{Configuration: &wire.Configuration{Generation: 1, Members: []*wire.Member{{ReplicaId: 1, Node: c.Nodes()[1].Self}}}}
	call := &wire.MaintenanceCall{Key: location.DocumentKey("missing"), Operation: &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{Record: record}}}
	require.NotNil(t, c.executeCall(call).Diagnosis)
}

func TestRestoreCallCannotCreateAnInvalidID(t *testing.T) {
	c := newCluster(t)
	for _, id := range []string{"\xff", "..", strings.Repeat("x", 257), strings.Repeat("x", 70_000)} {
		request := &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{RestoreId: 1, PartCount: 1}}}
		call := &wire.MaintenanceCall{Key: location.DocumentKey(id), Operation: &wire.MaintenanceCall_Request{Request: request}}
		require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, c.executeCall(call).Response.Error.GetCode(), "%.20q", id)
	}
}
